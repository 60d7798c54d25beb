"""The kernels built for an ARM processor with dot products, standing in for a native module."""

import re
import shutil
import struct
import subprocess
from functools import partial
from pathlib import Path

import numpy as np

from fleettune.model import kernels

COMPILER, EMULATOR = "aarch64-linux-gnu-gcc", "qemu-aarch64"
IS_INSTALLED = bool(shutil.which(COMPILER) and shutil.which(EMULATOR))
_SOURCES = Path(kernels.__file__).parent / "native"
_FLAGS = ["-O3", "-fopenmp-simd", "-ffp-contract=fast", "-fno-math-errno", "-fno-trapping-math", "-static"]


class ArmBuild:
    def __init__(self, folder: Path) -> None:
        self.program, source = folder / "kernels", Path(__file__).with_name("under_qemu.c")
        command = [COMPILER, *_FLAGS, "-march=armv8.2-a+dotprod", f"-I{_SOURCES}", source, "-lm", "-o", self.program]
        subprocess.run(command, check=True)
        command = [EMULATOR, "-cpu", "cortex-a76", self.program]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.__name__, self.room = "_dotprod", lambda size: (bytearray(size), 0)
        self.share_cores = None  # only its presence is checked
        text = "".join(path.read_text() for path in _SOURCES.glob("*.h"))
        for name, letters in re.findall(r'KERNEL\((\w+), "(\w+)"\)', text):
            setattr(self, name, partial(self._call, name, letters))

    def _call(self, name: str, letters: str, *arguments) -> None:
        message, sizes = [name.encode().ljust(32, b"\0")], []
        for letter, argument in zip(letters, arguments, strict=True):
            array = np.zeros((0, 0)) if argument is None else np.float32(argument) if letter == "n" else argument
            data = bytes(memoryview(array))
            shape = (1, len(data)) if letter.isupper() else np.atleast_2d(array).shape
            message += [struct.pack("<3q", *shape, len(data)), data]
            sizes.append(len(data))
        self.process.stdin.write(b"".join(message))
        self.process.stdin.flush()
        refused, results = self.process.stdout.read(1), [self.process.stdout.read(size) for size in sizes]
        if refused != b"\0":
            raise ValueError(f"a kernel needs other arguments than {name} got")
        for letter, argument, data in zip(letters, arguments, results, strict=True):
            if letter in "wW" and data:
                argument[...] = np.frombuffer(data, argument.dtype).reshape(argument.shape)
