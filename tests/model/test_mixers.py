"""Mixers that carry a state: it follows each example's own text, shared or not, and reaches no other example."""

import math

import numpy as np
import pytest
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM, AutoModelForImageTextToText

from fleettune.errors import UserError
from fleettune.model import kernels
from fleettune.model.adapter import VERSION_CODEC, PackedFile, by_layer, of_layers, pack, unpack
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch, Branch, Layout, sequences_of
from fleettune.model.codec import BadTensor, Codec, decode, encode
from fleettune.model.config import ModelConfig
from fleettune.model.export import import_peft
from fleettune.model.footprint import device_flops, server_flops
from fleettune.model.gguf_export import export_base
from fleettune.model.gpu.engine import Gpu
from fleettune.model.gpu.half import GpuHalf
from fleettune.model.marking import Marker, Question, finished
from fleettune.model.muon import Muon, flatten
from fleettune.model.probe import flat_probe
from fleettune.model.projection import Start
from fleettune.model.server_half import ServerHalf
from fleettune.model.stack import Stack
from fleettune.model.stored_layer import LayerCodec, StoredLayer
from tests.support.families import FAMILIES, LFM2, QWEN_3_5, random_model
from tests.support.models import (
    WHOLE_BLOCKS,
    examples_that_begin_alike,
    model_with_a_tokenizer,
    random_adapter,
    random_config,
    random_examples,
)
from tests.support.passes import error, exchange, loss_and_gradient, pass_of, true_gradient
from tests.support.reference import Reference, assert_same_loss, products

_LFM2 = LFM2 | {"num_hidden_layers": 4, "layer_types": ["conv", "conv", "full_attention", "conv"]}
_QWEN = QWEN_3_5 | {"num_hidden_layers": 4, "layer_types": None}
MODELS = {
    "lfm2": _LFM2,
    "lfm2 with biases and five taps": _LFM2 | {"conv_bias": True, "conv_L_cache": 5},
    "qwen 3.5": _QWEN,
    "qwen 3.5 with a key head for each value head": _QWEN | {"linear_num_key_heads": 6},
    "qwen 3.5 of odd sizes": _QWEN
    | {"linear_key_head_dim": 10, "linear_value_head_dim": 7, "linear_conv_kernel_dim": 1, "attention_bias": True},
}


def with_lasting_states(folder):
    """Gives heads rates of decay from 0.002 to 20. Random ones would all forget a chunk before the next one ends."""
    model = AutoModelForCausalLM.from_pretrained(folder)
    for name, parameter in model.named_parameters():
        if name.endswith("A_log"):
            parameter.data = torch.linspace(-6, 3, len(parameter))
    model.save_pretrained(folder / "lasting")
    return folder / "lasting"


@pytest.fixture(scope="module", params=MODELS)
def base(request, tmp_path_factory):
    return BaseModel(with_lasting_states(random_model(tmp_path_factory.mktemp("model"), **MODELS[request.param])))


def texts_that_fork_everywhere(config):
    """A long text, others that leave it at its start, within chunks and at their ends, and a conversation's turns."""
    random = np.random.default_rng(0)
    trunk = random.integers(0, config.vocab, 150)
    examples = [(trunk, 30), (trunk[:2], 1)]
    for shared, own in (1, 2), (2, 3), (3, 70), (32, 2), (33, 5), (64, 9), (64, 40), (100, 4):
        examples.append((np.concatenate([trunk[:shared], random.integers(0, config.vocab, own)]), own - 1))
    turns = [Branch(shared, random.integers(0, config.vocab, 12).tolist(), 4, ()) for shared in (70, 73, 5)]
    return [*examples, (random.integers(0, config.vocab, 90), 6, (), turns)]


def apart(examples):
    return [each[:2] for example in examples for each in sequences_of(example)]


def test_a_shared_texts_state_reaches_each_example_and_their_gradients_return_to_it(base, build):
    version, examples = random_adapter(base.config, 4), texts_that_fork_everywhere(base.config)
    loss, gradient = loss_and_gradient(base, version, Batch.as_tree(examples), kernels.for_model(base.config))
    their_loss, theirs = Reference(base.folder, version, cut=1).gradient(apart(examples))
    assert loss == pytest.approx(their_loss, rel=1e-5)
    ends = np.cumsum([factor.size for factors in version.values() for factor in factors])[:-1]
    assert max(map(error, np.split(gradient, ends), np.split(theirs, ends))) < 1e-3


def test_the_gpu_engine_follows_shared_text_as_cores_do(base):
    torch.compiler.reset()
    version, config = random_adapter(base.config, 4), base.config
    batches = [Batch.as_tree(texts_that_fork_everywhere(config)), Batch.of(random_examples(config, 3))]
    passes, results = [pass_of(base, version, each, 1, Codec.EXACT) for each in batches], []
    for half in GpuHalf(Gpu(base, "cpu", torch.float32), version, 1), ServerHalf(base, version, 1):
        at_the_cut = exchange(base, half, batches, passes, [1.0, 0.5])[1][0]
        results.append((half.take_sum(), decode(at_the_cut, (batches[0].layout.positions, config.width), Codec.EXACT)))
    assert max(map(error, *results)) < 1e-3


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("int8_build", [name for name in kernels.NATIVE if name != "baseline"])
def test_four_layers_of_qwen_3_5_have_their_gradient_in_int8_at_the_published_epsilon(
    tmp_path, monkeypatch, int8_build, seed
):
    """With forward products in plain int8 it is 28 to 53% off, since a head's norm divides by outputs near zero."""
    monkeypatch.setattr(kernels, "int8_build", kernels.NATIVE[int8_build])
    base = BaseModel(random_model(tmp_path, **_QWEN))
    version, batch = random_adapter(base.config, 8, seed), Batch.as_tree(examples_that_begin_alike(base.config))
    ours = loss_and_gradient(base, version, batch, kernels.for_model(base.config, exact=False))[1]
    assert error(ours, loss_and_gradient(base, version, batch, kernels.PORTABLE)[1]) < 0.1


def test_int8_gives_every_factor_its_gradient_beside_those_that_stay_in_float32(tmp_path):
    base = BaseModel(random_model(tmp_path, **QWEN_3_5))
    version, batch = random_adapter(base.config, 3), Batch.of(random_examples(base.config, 8))
    halves = [ServerHalf(base, version, 1, exact) for exact in (False, True)]
    for half in halves:
        exchange(base, half, [batch], [pass_of(base, version, batch, 1, Codec.EXACT)], [1.0])
    on_devices = [loss_and_gradient(base, version, batch, kernels.for_model(base.config, x))[1] for x in (False, True)]
    for own, both in (version, on_devices), (of_layers(version, range(1, 3)), [half.take_sum() for half in halves]):
        ends = np.cumsum([factor.size for factors in own.values() for factor in factors])[:-1]
        assert max(map(error, *(np.split(each, ends) for each in both))) < 0.25


@np.errstate(all="ignore")
@pytest.mark.parametrize("exact", [True, False])
@pytest.mark.parametrize("poison", [np.nan, np.inf])
def test_no_value_passes_between_examples_on_cores(base, exact, poison):
    """The second and the fourth are spoilt. The fifth shares the fourth's first positions, which are sound."""
    layout, random = Layout((40, 3, 2, 45, 30), (40, 3, 2, 5, 5), (0, 0, 0, 0, 20)), np.random.default_rng(0)
    stack = Stack(Start(base, random_adapter(base.config, 4), 4), range(1, 2), kernels.for_model(base.config, exact))
    calm = random.standard_normal((2, layout.positions, base.config.width), np.float32)
    spoilt = calm.copy()
    spoilt[:, 40:43] = spoilt[:, 65:90] = poison
    results = []
    for input_TD, gradient_TD in calm, spoilt:
        output_TD, graphs = stack.forward(input_TD, layout)
        results.append((output_TD, stack.backward(graphs, gradient_TD)[0]))
    (output_TD, gradient_TD), (spoilt_output_TD, spoilt_gradient_TD) = results
    outputs_rows, gradients_rows = np.r_[:40, 43:65, 90:100], np.r_[:40, 43:45, 90:100]
    assert not np.isfinite(spoilt_output_TD[40:43]).any()
    np.testing.assert_array_equal(spoilt_output_TD[outputs_rows], output_TD[outputs_rows])
    np.testing.assert_array_equal(spoilt_gradient_TD[gradients_rows], gradient_TD[gradients_rows])


@pytest.mark.parametrize("engine", ["float32", "int8", "gpu"])
def test_a_pass_whose_gradient_is_nan_leaves_its_neighbours_in_a_product_as_they_were(base, engine):
    torch.compiler.reset()
    version = random_adapter(base.config, 4)
    batches = [Batch.of(random_examples(base.config, 2, seed)) for seed in range(3)]
    passes = [pass_of(base, version, each, 1, Codec.EXACT) for each in batches]
    half = ServerHalf(base, version, 1, exact=engine != "int8")
    if engine == "gpu":
        half = GpuHalf(Gpu(base, "cpu", torch.float32), version, 1)
    calm = exchange(base, half, batches, passes, [1.0, 0.0, 1.0])
    calm_sum = half.take_sum()

    other_TD = np.full((passes[1].layout.positions, half.width), 1e3, np.float32)
    passes[1] = passes[1]._replace(hidden=encode(other_TD, Codec.EXACT))
    replies, activations = half.forward(passes, True)
    assert [replies[0], replies[2]] == [calm[0][0], calm[0][2]]
    given = [true_gradient(base, *each, Codec.EXACT) for each in zip(batches, replies, strict=True)]
    given[1] = np.full_like(given[1], np.nan)
    gradients = half.backward(activations, given, [1.0] * 3)
    assert isinstance(gradients[1], BadTensor) and [gradients[0], gradients[2]] == [calm[1][0], calm[1][2]]
    np.testing.assert_array_equal(half.take_sum(), calm_sum)


def test_a_nan_in_one_example_reaches_no_other_in_the_gpu_engine(base):
    torch.compiler.reset()
    half = GpuHalf(Gpu(base, "cpu", torch.float32), random_adapter(base.config, 4), 1)
    layout = Layout((70, 3, 2, 9), (70, 3, 2, 9))
    hidden_TD = np.random.default_rng(0).standard_normal((layout.positions, half.width), np.float32)
    calm_AD = half.predict(hidden_TD, layout).hidden_AD
    hidden_TD[70:73] = np.nan
    spoilt_AD = half.predict(hidden_TD, layout).hidden_AD
    assert np.isnan(spoilt_AD[70:73]).all()
    np.testing.assert_array_equal(spoilt_AD[np.r_[:70, 73:84]], calm_AD[np.r_[:70, 73:84]])


@pytest.mark.parametrize("length", [1, 2, 75])
def test_an_answer_written_from_the_cache_is_pefts(base, length):
    version, ids = random_adapter(base.config, 4), np.random.default_rng(1).integers(1, 200, length).tolist()
    written = finished(Marker(base, version).marking([Question([*ids, 0], 1, (), 20)], end_ids=()))[0].written
    model = Reference(base.folder, version, cut=1).model
    logits_AV = model(input_ids=torch.tensor([ids + written])).logits[0, length - 1 : -1]
    assert len(written) == 20 and logits_AV.argmax(1).tolist() == written


def test_layers_of_different_sizes_are_stored_and_read_apart(base, tmp_path):
    config, codec = base.config, LayerCodec(base.config, cut=1, rank=4)
    data = pack(random_adapter(config, 4), VERSION_CODEC)
    version, layers = unpack(data, config, range(4), 4, VERSION_CODEC), by_layer(data, config)
    assert len(set(map(len, layers))) == 2
    assert layers == [pack(of_layers(version, range(each, each + 1)), VERSION_CODEC) for each in range(4)]
    (tmp_path / "packed").write_bytes(data)
    with (tmp_path / "packed").open("rb") as file:
        assert all(np.array_equal(PackedFile(file, config, 4, VERSION_CODEC)[x].b_RO, version[x].b_RO) for x in version)

    upper, probes = flatten(of_layers(version, range(1, 4))), []
    for layer in range(3):
        parameters_N, lead_N = np.full((2, max(map(codec.floats, range(3)))), np.nan, np.float32)
        codec.load(layer, StoredLayer(layers[1 + layer]), parameters_N, lead_N)
        assert codec.store(layer, parameters_N, lead_N)[0].mean == layers[1 + layer]
        probes.append(codec.flat_probe(layer, parameters_N[: codec.floats(layer)]))
    np.testing.assert_allclose(np.sum(probes, axis=0), flat_probe(upper), atol=1e-9)


def test_layers_of_different_sizes_are_stepped_apart_as_they_are_together(base):
    version, random = random_adapter(base.config, 8), np.random.default_rng(0)
    whole, ends = Muon(version), np.cumsum([len(flatten(of_layers(version, range(x, x + 1)))) for x in range(3)])
    state_2LS = np.zeros((2, 4, whole.state_floats), np.float32)
    parts = [whole.over(*state_2LS[:, layer : layer + 1], layer, 0) for layer in range(4)]
    for part in parts:
        part.forget()
    for _ in range(25):
        gradient = random.standard_normal(len(flatten(version)), np.float32)
        for optimizer, own in zip([whole, *parts], [gradient, *np.split(gradient, ends)], strict=True):
            optimizer.observe(own)
    directions = [part.direction(own) for part, own in zip(parts, np.split(gradient, ends), strict=True)]
    assert error(np.concatenate(directions), whole.direction(gradient)) < 1e-4
    assert [np.mean(each**2) for each in directions] == pytest.approx([1] * 4, rel=1e-3)


def test_the_planner_counts_what_the_recurrence_costs(tmp_path):
    """At this shape, which is that of Qwen 3.5 0.8B, it was measured at about twice the layer's products."""
    shape = {"hidden_size": 1024, "intermediate_size": 3584, "linear_num_value_heads": 16, "num_hidden_layers": 4}
    random_config("qwen3_5_text", **shape).save_pretrained(tmp_path)
    config = ModelConfig.load(tmp_path)
    in_products = 4 * sum(math.prod(config.shape(name)) for name in config.projections(1))
    on_a_device = device_flops(config, cut=2, rank=1) - device_flops(config, cut=1, rank=1)
    on_a_server = server_flops(config, 1, 1, answer_share=0.2) - server_flops(config, 2, 1, answer_share=0.2)
    assert [on_a_device, on_a_server] == pytest.approx([3 * in_products] * 2, rel=0.1)


def test_qwen_3_5s_text_model_is_read_as_transformers_saves_it_out_of_the_whole(tmp_path):
    whole = random_model(tmp_path / "whole", **FAMILIES["qwen 3.5 with vision"])
    AutoModelForCausalLM.from_pretrained(whole).save_pretrained(tmp_path / "text")
    assert_same_loss(tmp_path / "text")


def test_an_adapter_of_qwen_3_5_that_was_made_with_its_model_for_images_is_imported(tmp_path):
    base = BaseModel(random_model(tmp_path / "base", **FAMILIES["qwen 3.5 with vision"]))
    model = AutoModelForImageTextToText.from_pretrained(base.folder)
    settings = LoraConfig(target_modules=["in_proj_a", "in_proj_qkv", "q_proj"], init_lora_weights=False)
    get_peft_model(model, settings).save_pretrained(tmp_path / "adapter")
    theirs = model.model.language_model.layers[1].linear_attn.in_proj_a.get_delta_weight("default").detach()
    ours = products(import_peft(tmp_path / "adapter", base.config))[1, "delta_decay"]
    np.testing.assert_allclose(ours, theirs, atol=1e-6)


@pytest.mark.parametrize(
    "settings",
    [LFM2 | {"conv_bias": True}, QWEN_3_5 | {"layer_types": ["full_attention", *["linear_attention"] * 2]}],
    ids=["lfm2 with biases", "qwen 3.5 with irregular layers"],
)
def test_a_model_that_llama_cpp_would_compute_otherwise_gets_no_gguf_file(tmp_path, settings):
    with pytest.raises(UserError, match="use PEFT"):
        export_base(model_with_a_tokenizer(tmp_path, **WHOLE_BLOCKS | settings), tmp_path / "base.gguf")
    assert not list(tmp_path.glob("base.gguf*"))
