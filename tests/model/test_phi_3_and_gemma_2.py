"""What fused matrices, LongRoPE and soft caps need beyond the tests that every family has."""

import numpy as np
import pytest
import torch
from peft import LoraConfig, get_peft_model
from transformers import AutoModelForCausalLM

from fleettune.errors import UserError
from fleettune.lab.audit.promises.arithmetic import _probe_of_export
from fleettune.lab.scoring.whole_model import WholeModel
from fleettune.model.base import BaseModel
from fleettune.model.batch import Batch
from fleettune.model.codec import Codec, encode
from fleettune.model.export import export_peft, import_peft
from fleettune.model.gpu.engine import Gpu
from fleettune.model.halves import gradient_at_the_head
from fleettune.model.kernels import PORTABLE
from fleettune.model.kernels.portable import count_runs
from fleettune.model.prediction import chances_for, decode_hidden, decode_summary, encode_summary, hidden_codec
from fleettune.model.probe import probe
from tests.support.models import GEMMA_2, PHI_3_5, model_with_a_tokenizer, random_adapter, random_model
from tests.support.reference import products
from tests.support.site import Site, running_site


@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4])
def test_a_sure_prediction_under_a_cap_keeps_its_gradient_on_the_wire(tmp_path, codec):
    base = BaseModel(random_model(tmp_path, **GEMMA_2 | {"final_logit_softcapping": 30.0}))
    rows_AD = base.head.rows(labels_A := np.arange(20))
    hidden_AD = 13 * rows_AD / np.vecdot(rows_AD, rows_AD)[:, None]
    batch = Batch.of([(np.r_[0, labels_A], 20)])
    sent = PORTABLE.shortlist(base.head, hidden_AD, chances_for(b"", 20, count_runs(base.config.vocab)), cap=30.0)
    got = decode_summary(encode_summary(sent, codec), base.config, 20, codec)
    got_AD = decode_hidden(encode(hidden_AD, hidden_codec(base.config, codec)), base.config, 20, codec)
    true_AD, rounded_AD = (20 * gradient_at_the_head(base, batch, *each) for each in [(sent, hidden_AD), (got, got_AD)])
    assert 50 * np.linalg.norm(rounded_AD - true_AD) < np.linalg.norm(true_AD) < np.linalg.norm(rows_AD) / 50


def test_a_gpu_refuses_soft_caps(tmp_path):
    with pytest.raises(UserError, match="Gemma 2"):
        Gpu(BaseModel(random_model(tmp_path, **GEMMA_2)), "cpu")


def test_init_refuses_examples_beyond_long_ropes_original_context(tmp_path):
    model_with_a_tokenizer(tmp_path / "phi", **PHI_3_5)
    assert "make it at most 256" in Site(tmp_path).run("init", "--model", "phi", code=1)


def test_pefts_own_adapter_of_fused_matrices_is_imported_with_each_ones_alpha(tmp_path):
    base = BaseModel(random_model(tmp_path / "base", "phi3"))
    patterns = {"rank_pattern": {"qkv_proj": 6}, "alpha_pattern": {r"1\.mlp\.gate_up_proj": 3}}
    settings = LoraConfig(target_modules="all-linear", init_lora_weights=False, **patterns)
    get_peft_model(model := AutoModelForCausalLM.from_pretrained(base.folder), settings).save_pretrained(tmp_path)
    for key, change in products(import_peft(tmp_path, base.config)).items():
        name, rows, _ = base.config.place(*key)
        with torch.no_grad():
            np.testing.assert_allclose(change, model.get_submodule(name).get_delta_weight("default")[rows], atol=1e-6)


def test_the_audit_and_the_scorer_read_an_export_of_fused_matrices(tmp_path):
    config = (base := BaseModel(random_model(tmp_path / "base", "phi3"))).config
    export_peft(adapter := random_adapter(config, 4), config, tmp_path)
    np.testing.assert_allclose(_probe_of_export(tmp_path, config), probe(adapter))
    batch, models = (
        Batch.of([(np.arange(9), 3)]),
        (WholeModel(base, x) for x in (adapter, import_peft(tmp_path, config))),
    )
    np.testing.assert_allclose(
        *(x.stack.forward(base.embed(batch.inputs_T), batch.layout)[0] for x in models), atol=1e-4
    )


def test_gemma_2_learns_in_a_night_on_the_light_plan(tmp_path):
    model_with_a_tokenizer(tmp_path / "gemma", **GEMMA_2 | {"intermediate_size": 128})
    with running_site(tmp_path, "model=gemma", "coordinator.light_above_kb=0.001", "coordinator.held_back=8") as site:
        site.write("van/day.jsonl", 400)
        site.device("van")
        assert "392 examples saved" in site.run("open", "--wait")
        losses = site.json("versions")[-1]["review"]["losses"]["all"]
        assert losses["loss"] < losses["released_loss"] - 0.5 and not site.history("van", "refused", "abandoned")
