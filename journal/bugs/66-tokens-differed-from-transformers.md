# 66. Tokens differed from AutoTokenizer's

**Showed.** Llama 2's layout got a space after each special token. A token that only the settings add was spelt out, and
an end token in `special_tokens_map.json` was never trained.

**Found by.** The review of `850ef65`.

**Cause.** Only `tokenizer.json` was loaded, while transformers rebuilds most tokenizers by class, and reads three more
files.

**Fix.** `tokenizer_settings.py` does the same for the five classes that the supported families use, and refuses other
classes and unknown settings. Devices get the result with the chat template. A template for tools is used with tools.

At first `model_specific_special_tokens` was accepted and not followed, and `additional_special_tokens` was dropped beside
named `extra_special_tokens`. Both were spelt out, and are now added. Arguments that a script passed on loading, such as
`padding`, are accepted.

**Test.** `tests/model/test_as_transformers.py`: each class in each family, on a server and on a device.

**Cost.** A coordinator loads the tokenizer once more as it starts. Code Llama's class is refused. The reference is transformers 5.27, whose choices
may change.
