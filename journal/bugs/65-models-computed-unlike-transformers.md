# 65. Accepted model folders were computed unlike transformers

**Showed.** Logits were off by 6 to 8 with a head that was called tied and was not, a stray file of weights, or
`layer_types` in a Mistral model. `"is_causal": false` was ignored.

**Found by.** The review of `850ef65`.

**Cause.** Settings were refused from a list of harmful ones, and every file of weights was read, the last name winning.

**Fix.** `known_settings.py` lists what is computed or harmless, and any other setting is refused by name. Weights come
from the files that transformers would read. Mistral's `layer_types` are followed. A tied head that differs, and an
adapter in the model's folder, are refused.

**Test.** `tests/model/test_as_transformers.py`.

**Cost.** A harmless setting that is not on the list has to be removed by hand. The list was checked against the
configuration classes and a few published files. That added notes which trainers leave, such as `model_name`.
