"""Builds the native kernels, once for each instruction set. Without a compiler, Fleettune runs on numpy alone."""

import copy
import platform
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE = Path("src/fleettune/model/kernels/native")
FLAGS = ["-O3", "-fno-wrapv", "-fopenmp-simd", "-ffp-contract=fast", "-fno-math-errno", "-fno-trapping-math"]
INSTRUCTION_SETS: dict[str, list[str]] = {"baseline": []}
if platform.machine() == "x86_64":
    INSTRUCTION_SETS["avx2"] = ["-mavx2", "-mfma"]
    INSTRUCTION_SETS["avx512"] = ["-mavx512f", "-mavx512bw", "-mfma", "-mprefer-vector-width=512"]
    INSTRUCTION_SETS["vnni"] = [*INSTRUCTION_SETS["avx512"], "-mavx512vnni"]
    INSTRUCTION_SETS["amx"] = [*INSTRUCTION_SETS["vnni"], "-DAMX"]
elif platform.machine() == "aarch64":
    INSTRUCTION_SETS["dotprod"] = ["-march=armv8.2-a+dotprod"]


class BuildApart(build_ext):
    """All builds have one source, so in parallel they would overwrite one another's object file."""

    def build_extension(self, extension: Extension) -> None:
        own = copy.copy(self)
        own.build_temp = str(Path(self.build_temp, extension.name))
        build_ext.build_extension(own, extension)


setup(
    cmdclass={"build_ext": BuildApart},
    ext_modules=[
        Extension(
            f"fleettune.model.kernels._{name}",
            sources=[str(SOURCE / "module.c")],
            depends=sorted(map(str, SOURCE.glob("*.h"))),
            define_macros=[("INIT", f"PyInit__{name}")],
            extra_compile_args=FLAGS + flags,
            py_limited_api=True,
            optional=True,
        )
        for name, flags in INSTRUCTION_SETS.items()
    ],
    options={"bdist_wheel": {"py_limited_api": "cp311"}},
)
