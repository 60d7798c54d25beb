"""Packs a release's servers, with scripts/frozen/reader.py, into the archive that later releases upgrade with.

    python scripts/freeze.py RELEASE COMMIT

The same commit and reader give the same files in the archive. It prints the hash to pin in upgrade/frozen.py.
"""

import hashlib
import io
import subprocess
import sys
import tarfile
import zipfile
from pathlib import Path

ROOT = Path(__file__).parent.parent
LEFT_OUT = "fleettune/lab/", "fleettune/ops/capacity/"


def freeze(release: str, commit: str) -> Path:
    source = subprocess.check_output(["git", "-C", ROOT, "archive", f"{commit}:src"])
    with tarfile.open(fileobj=io.BytesIO(source)) as tar:
        wanted = [each for each in tar if each.name.endswith(".py") and not each.name.startswith(LEFT_OUT)]
        files = {each.name: tar.extractfile(each).read() for each in wanted}
    files["reader.py"] = (ROOT / "scripts" / "frozen" / "reader.py").read_bytes()
    if "fleettune/orphans.py" in files:  # it is run by its path, which Python takes for a folder inside an archive
        files["fleettune/orphans.py/__main__.py"] = files["fleettune/orphans.py"]
    with zipfile.ZipFile(path := ROOT / "src" / "fleettune" / "upgrade" / f"{release}.zip", "w") as archive:
        for name, content in sorted(files.items()):
            archive.writestr(zipfile.ZipInfo(name), content, zipfile.ZIP_DEFLATED, 9)
    return path


if __name__ == "__main__":
    print(hashlib.sha256(freeze(*sys.argv[1:]).read_bytes()).hexdigest())
