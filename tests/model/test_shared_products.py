"""Cores that share a product give what one core does."""

from concurrent.futures import ThreadPoolExecutor
from itertools import cycle

import numpy as np
import pytest

from fleettune.model import kernels, projection
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec
from fleettune.model.server_half import ServerHalf
from fleettune.split.worker.idle_cores import IdleCores
from tests.support.families import QWEN_3_5, random_model
from tests.support.models import examples_that_begin_alike, random_adapter, random_config, random_examples
from tests.support.passes import error, exchange, pass_of

pytestmark = pytest.mark.skipif(not kernels.int8_build, reason="needs the native kernels")

WIDE = {"hidden_size": 576, "intermediate_size": 640, "num_attention_heads": 9, "num_key_value_heads": 3}


def on_cores(count: bytearray, work):
    """In a thread of its own, since a thread shares its kernels for good."""
    with ThreadPoolExecutor(1, initializer=kernels.share_cores, initargs=(count,)) as thread:
        return thread.submit(work).result()


@pytest.fixture(scope="module", params=[WIDE | {"head_dim": 64}, QWEN_3_5], ids=["llama", "qwen 3.5"])
def base(request, tmp_path_factory):
    return BaseModel(random_model(tmp_path_factory.mktemp("model"), **request.param))


@pytest.mark.parametrize("counts", [[2], [3], [8], [4, 1, 7, 2, 2]], ids=str)
@pytest.mark.parametrize("int8_build", [name for name in kernels.NATIVE if name != "baseline"])
def test_replies_have_the_same_bits_on_any_number_of_cores_even_if_it_changes_midway(
    base, monkeypatch, int8_build, counts
):
    monkeypatch.setattr(kernels, "int8_build", kernels.NATIVE[int8_build])
    version, config = random_adapter(base.config, 8), base.config
    hands = examples_that_begin_alike(config), random_examples(config, 1), random_examples(config, 20, seed=1)
    batches = [*map(Batch.as_tree, hands)]
    passes = [pass_of(base, version, each, 1, Codec.INT8) for each in batches]
    half, count, later = ServerHalf(base, version, 1, exact=False), bytearray(1), cycle(counts)

    def step():
        return exchange(base, half, batches, passes, [1.0] * len(passes)), half.take_sum()

    replies_alone, sum_alone = step()
    monkeypatch.setattr(projection, "note_progress", lambda: count.__setitem__(0, next(later)))
    replies, total = on_cores(count, step)
    assert replies == replies_alone
    assert error(total, sum_alone) < 1e-5


def test_a_kernel_that_is_refused_in_parts_raises_and_the_next_one_works():
    run, x = kernels.for_model(BaseModel(SMALL_MODEL).config, exact=False), np.ones((40, 128), np.float32)
    with pytest.raises(ValueError, match="a kernel needs"):
        on_cores(bytearray([4]), lambda: run.operand(x[:, :100].copy()))
    assert on_cores(bytearray([4]), lambda: run.operand(x)).tobytes() == run.operand(x).tobytes()


@pytest.mark.parametrize(
    ("width", "engines", "busy", "each"),
    [(2048, 12, 1, 7), (2048, 12, 4, 3), (2048, 12, 7, 1), (2048, 64, 8, 2), (4096, 12, 1, 8), (576, 12, 1, 1)],
)
def test_busy_engines_get_the_idle_ones_cores_as_far_as_the_machine_has_them_and_the_model_gains(
    tmp_path, monkeypatch, width, engines, busy, each
):
    monkeypatch.setattr("os.sched_getaffinity", lambda _: range(16))
    heads = {"num_attention_heads": width // 64, "num_key_value_heads": 1}
    random_config(hidden_size=width, intermediate_size=4 * width, **heads).save_pretrained(tmp_path)
    idle_cores = IdleCores(BaseModel(tmp_path).config)
    idle_cores.divide(engines, busy)
    assert idle_cores.each == each
