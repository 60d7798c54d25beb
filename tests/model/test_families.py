"""Every family computes what transformers and PEFT do, in every engine.

The same table drives whole legs in test_leg.py, written answers in test_marking.py, llama.cpp in test_gguf_export.py,
tokens in test_as_transformers.py, and the commands in test_family_nights.py.
"""

import shutil
from typing import NamedTuple

import numpy as np
import pytest
import torch
from peft import LoraConfig, get_peft_model

from fleettune.lab.scoring.heldout import load_model, quality
from fleettune.lab.scoring.whole_model import Corpus, WholeModel
from fleettune.model import kernels
from fleettune.model.architectures import ARCHITECTURES
from fleettune.model.arrays import Adapter
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.model.export import import_peft
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.halves import DeviceHalf
from fleettune.model.multimodal import WRAPPERS
from fleettune.model.parts import part_name, parts_of
from fleettune.model.tokens import Encoded
from tests.support.families import FAMILIES, random_model
from tests.support.models import examples_that_begin_alike, random_adapter, random_examples
from tests.support.passes import error, exchange, loss_and_gradient, pass_of
from tests.support.reference import Reference, loaded, padded, products


class Case(NamedTuple):
    base: BaseModel
    version: Adapter
    examples: list[tuple[np.ndarray, int]]
    reference: Reference


@pytest.fixture(scope="module", params=FAMILIES)
def case(request, tmp_path_factory) -> Case:
    base = BaseModel(random_model(tmp_path_factory.mktemp("model"), **FAMILIES[request.param]))
    version = random_adapter(base.config, 8)
    return Case(base, version, examples_that_begin_alike(base.config), Reference(base.folder, version, cut=1))


def test_the_table_has_every_family_and_every_kind_of_multimodal_checkpoint():
    assert {each.get("model_type", "llama") for each in FAMILIES.values()} == set(ARCHITECTURES)
    assert {each["inside"] for each in FAMILIES.values() if "inside" in each} == set(WRAPPERS)


@pytest.mark.parametrize(("engine", "bound"), [("portable", 1e-4), ("compiled", 1e-4), ("int8", 0.1)])
def test_uneven_examples_that_share_text_have_pefts_gradient_on_cores(case, engine, bound):
    assert kernels.compiled.suits(case.base.config)
    run = kernels.PORTABLE if engine == "portable" else kernels.for_model(case.base.config, exact=engine != "int8")
    loss, gradient = loss_and_gradient(case.base, case.version, Batch.as_tree(case.examples), run)
    their_loss, theirs = case.reference.gradient(case.examples)
    assert loss == pytest.approx(their_loss, rel=bound / 10)
    assert error(gradient, theirs) < bound


@pytest.mark.parametrize("device", ["cpu", *["cuda"] * torch.cuda.is_available()])
@pytest.mark.parametrize(("dtype", "bound"), [(torch.float32, 0.001), (torch.bfloat16, 0.1)], ids=str)
def test_uneven_passes_have_pefts_logits_and_gradient_in_the_gpu_engine(case, device, dtype, bound):
    base, version, examples, reference = case
    if base.config.logit_cap:
        pytest.skip("the GPU engine refuses soft caps")
    torch.compiler.reset()
    hands = [examples, random_examples(base.config, 3, seed=5)]
    batches = [Batch.as_tree(hands[0]), Batch.of(hands[1])]
    half = GpuHalf(Gpu(base, device, dtype), version, 1)
    exchange(base, half, batches, [pass_of(base, version, each, 1, Codec.EXACT) for each in batches], [1.0, 1.0])
    assert error(half.take_sum(), sum(reference.one_pass(each)[1] for each in hands)) < bound

    prediction = half.predict(DeviceHalf(base, version, 1, 1).forward(batches[1]), batches[1].layout)
    given = padded(hands[1])
    logits_AV = reference.model(**given).logits[:, :-1][given["labels"][:, 1:] >= 0].detach().numpy()
    assert error(prediction.hidden_AD @ base.head.values.T, logits_AV) < bound


def test_an_example_leaves_nothing_for_the_next_in_its_product(case):
    model = WholeModel(case.base, case.version)
    first, other, second = random_examples(case.base.config, 3, lengths=(20, 40))
    batches = Batch.of([first, second]), Batch.of([other, second]), Batch.of([second])
    outputs = [model.stack.forward(case.base.embed(x.inputs_T), x.layout)[0][-second[1] :] for x in batches]
    assert error(outputs[0], outputs[2]) < 1e-5 and error(outputs[1], outputs[2]) < 1e-5


def test_a_device_computes_its_layer_from_the_parts_that_it_downloads(case, tmp_path):
    shutil.copy(SMALL_MODEL / "tokenizer.json", case.base.folder)
    for index, part in enumerate(parts_of(case.base.folder)[:4]):
        (tmp_path / part_name(index)).write_bytes(part.read(0, part.size))
    own, batch = BaseModel(tmp_path), Batch.of(case.examples)
    np.testing.assert_array_equal(*(DeviceHalf(each, case.version, 1, 1).forward(batch) for each in (own, case.base)))
    np.testing.assert_array_equal(own.head.values, case.base.head.values)
    assert not any(b"vision" in path.read_bytes() for path in tmp_path.glob("*.safetensors"))


def test_an_adapter_that_peft_made_is_imported(case, tmp_path):
    config = case.base.config
    targets = sorted({config.place(*key)[0] for key in case.version})
    settings = LoraConfig(target_modules=targets, init_lora_weights=False, lora_alpha=3)
    get_peft_model(model := loaded(case.base.folder), settings).save_pretrained(tmp_path)
    for key, change in products(import_peft(tmp_path, config)).items():
        name, rows, _ = config.place(*key)
        with torch.no_grad():
            np.testing.assert_allclose(change, model.get_submodule(name).get_delta_weight("default")[rows], atol=1e-6)


def test_both_scorers_give_transformers_own_loss(case):
    examples = [Encoded(ids.tolist(), answer, trimmed=False) for ids, answer in case.examples]
    plain = load_model(case.base.folder)
    assert quality(plain, examples).loss == pytest.approx(plain(**padded(case.examples)).loss.item(), rel=1e-4)
    corpus = Corpus.of(examples)
    tuned_loss = WholeModel(case.base, case.version).loss(corpus, np.arange(len(corpus))) / corpus.scored.sum()
    assert tuned_loss == pytest.approx(case.reference.model(**padded(case.examples)).loss.item(), rel=1e-4)
