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
from fleettune.model.codec import Codec
from fleettune.model.export import export_peft, import_peft
from fleettune.model.gpu.engine import Gpu
from fleettune.model.kernels import PORTABLE
from fleettune.model.prediction import Prediction, decode_prediction, encode_prediction, prediction_form
from fleettune.model.probe import probe
from tests.support.models import GEMMA_2, PHI_3_5, model_with_a_tokenizer, random_adapter, random_model
from tests.support.reference import products
from tests.support.site import Site, running_site


@pytest.mark.parametrize("codec", [Codec.INT8, Codec.INT4])
def test_a_sure_prediction_under_a_cap_keeps_its_gradient_on_the_wire(tmp_path, codec):
    base = BaseModel(random_model(tmp_path, **GEMMA_2 | {"final_logit_softcapping": 30.0}))
    rows_AD = base.head.rows(labels_A := np.arange(20))
    hidden_AD = 13 * rows_AD / np.vecdot(rows_AD, rows_AD)[:, None]
    mean_row_AD, log_sum_exp_A = PORTABLE.predict(base.head, hidden_AD, base.config.logit_cap)
    sent, form = Prediction(mean_row_AD, hidden_AD, log_sum_exp_A), prediction_form(base.config, codec, with_loss=False)
    got = decode_prediction(encode_prediction(sent, *form), hidden_AD.shape, form[0])
    true_AD, rounded_AD = (each.mean_row_AD - base.logits_of(labels_A, each.hidden_AD)[1] for each in (sent, got))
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
