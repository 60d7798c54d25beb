"""A second base model, to rebase to."""

from tokenizers import Tokenizer, decoders, models, pre_tokenizers

from tests.support.models import random_model


def other_model(folder):
    """Of another width and depth, with a vocabulary in which most of the small model's tokens do not exist."""
    vocabulary = {piece: index for index, piece in enumerate(["<|endoftext|>", *pre_tokenizers.ByteLevel.alphabet()])}
    random_model(folder, vocab_size=len(vocabulary), bos_token_id=0, eos_token_id=0)
    tokenizer = Tokenizer(models.BPE(vocabulary, []))
    tokenizer.pre_tokenizer, tokenizer.decoder = pre_tokenizers.ByteLevel(), decoders.ByteLevel()
    tokenizer.save(str(folder / "tokenizer.json"))
    return folder
