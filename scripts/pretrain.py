"""Pre-train the shipped small model on CPU cores, one process each, from the corpus that scripts/corpus.py gathers:

OMP_NUM_THREADS=1 torchrun --standalone --nproc-per-node 16 scripts/pretrain.py CORPUS.jsonl.gz OUT
"""

import argparse
import gzip
import json
import time
from pathlib import Path

import torch
import torch.distributed as dist
import torch.nn.functional as F
from safetensors.torch import save_file
from tokenizers import Tokenizer, decoders, models, pre_tokenizers, trainers
from torch import Tensor
from transformers import LlamaConfig, PreTrainedTokenizerFast

LAYERS, WIDTH, HEADS, MLP_WIDTH, VOCAB, CONTEXT = 6, 128, 4, 384, 4096, 256
HEAD_DIM = WIDTH // HEADS
EOS, EOS_ID = "<|endoftext|>", 0
ROPE_THETA, NORM_EPSILON = 10_000.0, 1e-5
RATE, WEIGHT_DECAY, MOMENTUM, WARMUP_STEPS = 8e-3, 0.1, 0.95, 100
PLAIN_ROWS, DRILL_ROWS = 3, 1  # for each process and step
RENAMED_SHARE, ECHO_TOKENS = 0.2, 8
MATRICES = {
    "self_attn.q_proj": (WIDTH, WIDTH),
    "self_attn.k_proj": (WIDTH, WIDTH),
    "self_attn.v_proj": (WIDTH, WIDTH),
    "self_attn.o_proj": (WIDTH, WIDTH),
    "mlp.gate_proj": (MLP_WIDTH, WIDTH),
    "mlp.up_proj": (MLP_WIDTH, WIDTH),
    "mlp.down_proj": (WIDTH, MLP_WIDTH),
}
NORMS = ("input_layernorm", "post_attention_layernorm")

# Keyed by Hugging Face's names. A layer's weights are stacked along a first axis, so that Muon runs batched.
Weights = dict[str, Tensor]


def train_tokenizer(texts: list[str]) -> Tokenizer:
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [pre_tokenizers.Digits(individual_digits=True), pre_tokenizers.ByteLevel(add_prefix_space=False)]
    )
    tokenizer.decoder = decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(
        vocab_size=VOCAB, special_tokens=[EOS], initial_alphabet=alphabet, show_progress=False
    )
    tokenizer.train_from_iterator(texts, trainer)
    return tokenizer


def token_stream(tokenizer: Tokenizer, texts: list[str]) -> Tensor:
    encodings = tokenizer.encode_batch_fast([text + EOS for text in texts])
    return torch.cat([torch.tensor(encoding.ids) for encoding in encodings])


def initial_weights() -> Weights:
    weights = {name: 0.02 * torch.randn(LAYERS, *shape) for name, shape in MATRICES.items()}
    weights |= {name: torch.ones(LAYERS, WIDTH) for name in NORMS}
    weights |= {"embed_tokens": 0.02 * torch.randn(VOCAB, WIDTH), "norm": torch.ones(WIDTH)}
    return {name: weight.requires_grad_() for name, weight in weights.items()}


def windows(stream: Tensor, count: int) -> Tensor:
    return stream[torch.randint(len(stream) - CONTEXT, (count, 1)) + torch.arange(CONTEXT + 1)]


def drill(tokens_BT: Tensor) -> Tensor:
    """Text that rewards copying and not memory: some tokens renamed throughout a row, some spans repeated."""
    rows, length = tokens_BT.shape
    renamed_BV = torch.rand(rows, VOCAB) < RENAMED_SHARE
    names_BV = torch.where(renamed_BV, torch.randint(1, VOCAB, (rows, VOCAB)), torch.arange(VOCAB))
    position_T = torch.arange(length)
    span_BT = (position_T + torch.randint(ECHO_TOKENS, (rows, 1))) // ECHO_TOKENS
    echoes_BT = (torch.rand(rows, length) < 1 / 3).gather(1, span_BT)
    back_BT = (torch.rand(rows, length).gather(1, span_BT) * (span_BT - 1).clamp(min=0) * ECHO_TOKENS).long()
    return names_BV.gather(1, tokens_BT).gather(1, position_T - echoes_BT * back_BT)


def rotate(heads_BHTE: Tensor) -> Tensor:
    frequency = ROPE_THETA ** (-torch.arange(0, HEAD_DIM, 2) / HEAD_DIM)
    angle = torch.arange(heads_BHTE.shape[2])[:, None] * frequency
    first, second = heads_BHTE.chunk(2, dim=-1)
    turned = [first * angle.cos() - second * angle.sin(), second * angle.cos() + first * angle.sin()]
    return torch.cat(turned, dim=-1).to(heads_BHTE.dtype)


def mean_loss(weights: Weights, tokens_BT: Tensor) -> Tensor:
    def norm(hidden_BTD: Tensor, gain_D: Tensor) -> Tensor:
        return F.rms_norm(hidden_BTD, (WIDTH,), gain_D, NORM_EPSILON)

    with torch.autocast("cpu", torch.bfloat16):
        hidden_BTD = F.embedding(tokens_BT[:, :-1], weights["embed_tokens"])
        for q, k, v, o, gate, up, down, before, after in zip(*(weights[n] for n in (*MATRICES, *NORMS)), strict=True):
            heads = F.linear(norm(hidden_BTD, before), torch.cat([q, k, v])).unflatten(-1, (3, HEADS, HEAD_DIM))
            query, key, value = heads.permute(2, 0, 3, 1, 4)
            mixed_BHTE = F.scaled_dot_product_attention(rotate(query), rotate(key), value, is_causal=True)
            hidden_BTD = hidden_BTD + F.linear(mixed_BHTE.transpose(1, 2).flatten(2), o)
            gate_BTF, up_BTF = F.linear(norm(hidden_BTD, after), torch.cat([gate, up])).chunk(2, dim=-1)
            hidden_BTD = hidden_BTD + F.linear(F.silu(gate_BTF) * up_BTF, down)
        logits_BTV = F.linear(norm(hidden_BTD, weights["norm"]), weights["embed_tokens"])
    return F.cross_entropy(logits_BTV.flatten(0, 1).float(), tokens_BT[:, 1:].flatten())


def orthogonalise(update_LOI: Tensor) -> Tensor:
    """Muon's Newton-Schulz iteration, which pushes every singular value towards 1."""
    if update_LOI.shape[1] > update_LOI.shape[2]:
        return orthogonalise(update_LOI.mT).mT
    x = (update_LOI / (update_LOI.norm(dim=(1, 2), keepdim=True) + 1e-7)).bfloat16()
    for _ in range(5):
        gram = x @ x.mT
        x = torch.baddbmm(x, torch.baddbmm(gram, gram, gram, beta=-4.775, alpha=2.0315), x, beta=3.4445)
    return x


def average_gradients(weights: Weights) -> None:
    flat = torch.cat([weight.grad.flatten() for weight in weights.values()]) / dist.get_world_size()
    dist.all_reduce(flat)
    for weight, gradient in zip(weights.values(), flat.split([w.numel() for w in weights.values()]), strict=True):
        weight.grad = gradient.view_as(weight)


def train(weights: Weights, stream: Tensor, steps: int) -> None:
    """Muon on the matrices and AdamW on the rest, with one rate that warms up, holds, and falls to zero."""
    rate = torch.tensor(0.0)
    gains = {"params": [weights[name] for name in (*NORMS, "norm")], "weight_decay": 0.0}
    groups = [{"params": [weights["embed_tokens"]]}, gains]
    adam = torch.optim.AdamW(groups, rate, (0.9, 0.99), weight_decay=WEIGHT_DECAY, fused=True)
    momenta = {name: torch.zeros_like(weights[name]) for name in MATRICES}
    loss_of, began = torch.compile(mean_loss), time.monotonic()
    for step in range(1, steps + 1):
        rate.fill_(RATE * min(step / WARMUP_STEPS, 1, (1 - step / steps) / 0.7))
        loss = loss_of(weights, torch.cat([windows(stream, PLAIN_ROWS), drill(windows(stream, DRILL_ROWS))]))
        loss.backward()
        average_gradients(weights)
        with torch.no_grad():
            adam.step()
            for name, momentum in momenta.items():
                gradient = weights[name].grad
                direction = orthogonalise(gradient.lerp(momentum.lerp_(gradient, 1 - MOMENTUM), MOMENTUM))
                like_adam = 0.2 * max(MATRICES[name]) ** 0.5
                weights[name] -= rate * (like_adam * direction + WEIGHT_DECAY * weights[name])
        for weight in weights.values():
            weight.grad = None
        if step % 100 == 0 and dist.get_rank() == 0:
            print(f"step {step}, {time.monotonic() - began:.0f} s: loss {loss:.3f}", flush=True)


def save(weights: Weights, tokenizer: Tokenizer, folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    tensors = {f"model.{name}.weight": weights[name] for name in ("embed_tokens", "norm")}
    for name in (*MATRICES, *NORMS):
        tensors |= {f"model.layers.{layer}.{name}.weight": weights[name][layer] for layer in range(LAYERS)}
    halves = {name: tensor.detach().half().cpu() for name, tensor in tensors.items()}
    save_file(halves, folder / "model.safetensors", metadata={"format": "pt"})
    PreTrainedTokenizerFast(tokenizer_object=tokenizer, eos_token=EOS).save_pretrained(folder)
    LlamaConfig(
        architectures=["LlamaForCausalLM"],
        num_hidden_layers=LAYERS,
        hidden_size=WIDTH,
        num_attention_heads=HEADS,
        intermediate_size=MLP_WIDTH,
        vocab_size=VOCAB,
        max_position_embeddings=CONTEXT,
        rope_theta=ROPE_THETA,
        rms_norm_eps=NORM_EPSILON,
        tie_word_embeddings=True,
        bos_token_id=None,
        eos_token_id=EOS_ID,
        dtype="float32",  # what it should compute in: a CPU is slow in 16 bits
    ).save_pretrained(folder)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus", type=Path)
    parser.add_argument("out", type=Path)
    parser.add_argument("--steps", type=int, default=1530)
    arguments = parser.parse_args()
    dist.init_process_group("gloo")
    rank, processes = dist.get_rank(), dist.get_world_size()

    with gzip.open(arguments.corpus, "rt") as corpus:
        texts = [json.loads(line)["text"] for line in corpus]
    tokenizer = train_tokenizer(texts)  # the same in every process
    heldout, lessons = texts[::100], [text for index, text in enumerate(texts) if index % 100]
    torch.manual_seed(0)
    weights = initial_weights()
    torch.manual_seed(1 + rank)
    train(weights, token_stream(tokenizer, lessons[rank::processes]), arguments.steps)
    if rank == 0:
        save(weights, tokenizer, arguments.out)
        with torch.no_grad():
            print(f"held-out loss {mean_loss(weights, windows(token_stream(tokenizer, heldout), 256)):.3f}")
    dist.destroy_process_group()


if __name__ == "__main__":
    main()
