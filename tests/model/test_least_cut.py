"""No activation leaves a device before a layer has seen all the text that precedes it."""

import asyncio
from unittest.mock import Mock

import numpy as np
import pytest

from fleettune.device.download import Download
from fleettune.device.training.evaluation import losses_under
from fleettune.errors import UserError
from fleettune.model.adapter import initial_adapter
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, decode
from fleettune.model.config import ModelConfig
from fleettune.model.halves import DeviceHalf
from fleettune.model.inference import Inference
from fleettune.model.parts import parts_of
from fleettune.model.recipe import Recipe
from fleettune.ops.launch.deployment import Deployment
from fleettune.ops.operator.new_deployment import found
from fleettune.ops.operator.rebasing import change_model
from fleettune.wire import calls
from fleettune.wire import fleet_pb2 as pb
from tests.support.families import FAMILIES, LFM2
from tests.support.models import WHOLE_BLOCKS, model_with_a_tokenizer, random_config
from tests.support.passes import error
from tests.support.servers import running_servers

AS_PUBLISHED = LFM2 | {"num_hidden_layers": 5, "layer_types": ["conv", "conv", "full_attention", "conv", "conv"]}
SAME_ENDING = [(np.array([first, *range(10, 22)]), 3) for first in (1, 2)]


@pytest.fixture(scope="module")
def base(tmp_path_factory) -> BaseModel:
    return model_with_a_tokenizer(tmp_path_factory.mktemp("model"), **WHOLE_BLOCKS | AS_PUBLISHED)


def test_the_least_cut_is_the_first_at_which_the_same_last_tokens_give_other_activations(base):
    def last_activations(cut):
        half = DeviceHalf(base, initial_adapter(base.config, 4), cut, rank=1)
        return [half.forward(Batch.of([example]))[-1] for example in SAME_ENDING]

    assert base.config.least_cut == 3
    assert error(*last_activations(2)) == 0 and error(*last_activations(3)) > 0.01


@pytest.mark.parametrize("family", [name for name in FAMILIES if name != "lfm2"])
def test_other_families_may_be_cut_after_their_first_layer(tmp_path, family):
    random_config(**FAMILIES[family]).save_pretrained(tmp_path)
    assert ModelConfig.load(tmp_path).least_cut == 1


@pytest.mark.parametrize("last", ["conv", "full_attention"])
def test_a_model_with_only_convolutions_before_its_last_layer_is_refused(tmp_path, last):
    random_config(**LFM2 | {"layer_types": ["conv", "conv", last]}).save_pretrained(tmp_path)
    with pytest.raises(UserError, match="only convolutions"):
        ModelConfig.load(tmp_path)


async def test_init_writes_the_least_cut_and_neither_it_nor_rebase_takes_a_lower_one(base, tmp_path):
    def init(name, *assignments):
        found(tmp_path / name, hosts=[], port=7400, model=base.folder, assignments=assignments, cores=2)
        return Deployment.load(tmp_path / name / "cluster.toml")

    usual = init("usual")
    assert (usual.recipe.cut, init("deeper", "recipe.cut=4").recipe.cut) == (3, 4)
    with pytest.raises(UserError, match=r"fixed code: make it at least 3\."):
        init("shallow", "recipe.cut=2")
    with pytest.raises(UserError, match=r"fixed code: make it at least 3\."):
        await change_model(usual.model_copy(update={"recipe": Recipe(cut=1)}), Mock(), Mock(), tmp_path / "backup")


def test_a_device_downloads_the_layers_up_to_the_least_cut_before_it_is_asked_for_any(base, tmp_path):
    parts = parts_of(base.folder)
    servers = Mock(
        catalogue=lambda: Mock(hashes=[each.sha256 for each in parts], sizes=[each.size for each in parts], chat={}),
        fetch=lambda request: Mock(data=parts[request.part].read(request.offset, 1 << 20)),
    )
    download = Download(servers, tmp_path)
    download.complete(layers=1)
    assert download.layers == 3


async def test_losses_are_measured_from_the_least_cut(base, tmp_path):
    async with running_servers(tmp_path, base.folder) as servers:
        servers.recipe = Recipe(cut=3)
        _, split = await asyncio.gather(servers.start("coordinator", "coordinator"), servers.start("split", "split"))
        ticket = pb.EvaluationTicket(
            device="a",
            versions=[pb.FixedVersion(rank=Recipe.version_rank)],
            expires_at=servers.ledger.now() + 600,
            server=split.name,
            server_address=split.address,
            codec=Codec.INT8,
        )
        link = Mock(wraps=servers.link("a"))
        [losses] = await asyncio.to_thread(losses_under, link, base, servers.seal.sign(ticket), SAME_ENDING)
    whole = Inference(base, initial_adapter(base.config, Recipe.version_rank))
    assert losses == pytest.approx([whole.loss([each]) for each in SAME_ENDING], rel=0.02)
    sent = [each.args[2].hidden for each in link.call.call_args_list if each.args[1] == calls.PREDICT]
    assert error(*(decode(each, (12, base.config.width), Codec.INT8)[-1] for each in sent)) > 0.01
