import json

import numpy as np
import pytest
import torch
from peft import LoraConfig, get_peft_model
from safetensors.numpy import load_file, save_file
from transformers import AutoModelForCausalLM

from fleettune.errors import UserError
from fleettune.model.adapter import ROW_NORM, at_rank
from fleettune.model.base import SMALL_MODEL, BaseModel
from fleettune.model.export import import_peft

CONFIG = BaseModel(SMALL_MODEL).config


def saved(folder, dtype=torch.float32, **settings):
    torch.manual_seed(0)
    settings = {
        "r": 8,
        "lora_alpha": 24,
        "target_modules": ["q_proj", "down_proj"],
        "init_lora_weights": False,
    } | settings
    model = get_peft_model(AutoModelForCausalLM.from_pretrained(SMALL_MODEL), LoraConfig(**settings)).to(dtype)
    model.save_pretrained(folder)
    return model.float().base_model.model


@pytest.mark.parametrize(
    "settings", [{}, {"use_rslora": True, "dtype": torch.bfloat16}, {"rank_pattern": {"q_proj": 3}}], ids=str
)
def test_an_adapter_that_peft_saved_becomes_a_version_with_the_same_effect(tmp_path, settings):
    model = saved(tmp_path, **settings)
    version, dropped = at_rank(import_peft(tmp_path, CONFIG), CONFIG, 32)
    assert dropped == 0
    for key, (a_RI, b_RO) in version.items():
        module = model.get_submodule(CONFIG.place(*key)[0])
        change_OI = module.get_delta_weight("default").detach().numpy() if key[1] in ("q", "down") else 0
        assert np.allclose(b_RO.T @ a_RI, change_OI, atol=1e-4)
        assert np.allclose(a_RI @ a_RI.T, ROW_NORM**2 * np.eye(32), atol=1e-4)


@pytest.mark.parametrize("kept", ["nothing", "layers.0.", "q_proj"])
def test_an_adapter_that_lacks_weights_which_its_settings_name_is_refused(tmp_path, kept):
    saved(tmp_path)
    tensors = load_file(path := tmp_path / "adapter_model.safetensors")
    save_file({name: each.copy() for name, each in tensors.items() if kept in name}, path)
    with pytest.raises(UserError, match="has no weights for"):
        import_peft(tmp_path, CONFIG)


@pytest.mark.parametrize(
    "settings",
    [
        {"layers_to_transform": 0},
        {"layers_to_transform": [1, 2]},
        {"exclude_modules": ["1.mlp.down_proj"]},
        {"target_modules": r".*\.1\..*[qv]_proj", "exclude_modules": ".*v_proj"},
        {"target_modules": "all-linear"},
    ],
    ids=str,
)
def test_an_adapter_whose_settings_leave_modules_out_is_imported(tmp_path, settings):
    model = saved(tmp_path, **settings)
    for key, (_, b_RO) in import_peft(tmp_path, CONFIG).items():
        assert b_RO.any() == hasattr(model.get_submodule(CONFIG.place(*key)[0]), "lora_A")


def test_an_adapter_of_a_higher_rank_loses_what_it_is_said_to(tmp_path):
    saved(tmp_path)
    version, dropped = at_rank(adapter := import_peft(tmp_path, CONFIG), CONFIG, 4)
    whole, kept = (np.hstack([(b.T @ a).ravel() for a, b in each.values()]) for each in (adapter, version))
    assert 0.3 < dropped == pytest.approx(np.linalg.norm(whole - kept) / np.linalg.norm(whole), rel=1e-3)


@pytest.mark.parametrize(
    ("settings", "words"), [({"use_dora": True}, "use_dora"), ({"modules_to_save": ["norm"]}, "also changes")]
)
def test_what_a_version_cannot_hold_is_refused(tmp_path, settings, words):
    saved(tmp_path, **settings)
    with pytest.raises(UserError, match=words):
        import_peft(tmp_path, CONFIG)
    (tmp_path / "adapter_config.json").write_text(json.dumps([]))
    with pytest.raises(UserError, match="no sound adapter_config"):
        import_peft(tmp_path, CONFIG)


@pytest.mark.parametrize(
    "change",
    [{"init_lora_weights": start} for start in ("lora_ga", "OLoRA", "astra", "pissa_niter_4")] + [{"use_new_idea": 1}],
    ids=str,
)
def test_what_is_not_known_to_be_plain_is_refused(tmp_path, change):
    saved(tmp_path, init_lora_weights="gaussian")
    import_peft(tmp_path, CONFIG)
    path = tmp_path / "adapter_config.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | change))
    with pytest.raises(UserError, match="name a plain LoRA"):
        import_peft(tmp_path, CONFIG)
