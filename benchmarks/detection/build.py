"""Copies a distribution once per seeded bug and compiles the bug's patch into that copy.

Usage: python3 benchmarks/detection/build.py DISTRIBUTION_DIRECTORY BUILDS_DIRECTORY
"""

import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL_NAME = "control"
ROOT_DIRECTORY = Path(__file__).resolve().parents[2]


def find_patches():
    """Returns the patch file of each bug by the bug's name."""
    return {patch.stem: patch for patch in sorted(Path(__file__).resolve().parent.glob("bugs/**/*.patch"))}


def apply_patch(patch, source_directory):
    """Writes patched copies of the files that patch changes to source_directory, and returns their paths."""
    names = re.findall(r"^\+\+\+ b/(\S+)", patch.read_text(), re.MULTILINE)
    for name in names:
        (source_directory / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT_DIRECTORY / name, source_directory / name)
    subprocess.run(
        ["patch", "--strip=1", "--fuzz=0", "--force", "--silent", f"--input={patch}"], cwd=source_directory, check=True
    )
    return [source_directory / name for name in names]


def compile_patch(patch, build_directory):
    """Replaces classes in the jar of the one module under reference/ that patch changes."""
    with tempfile.TemporaryDirectory() as directory:
        sources = apply_patch(patch, Path(directory))
        [module] = {source.relative_to(directory).parts[1] for source in sources}
        [jar] = build_directory.glob(f"lib/lossmeter-{module}-*.jar")
        class_directory = Path(directory, "classes")
        class_path = build_directory / "lib/*"
        subprocess.run(["javac", "-proc:none", "-cp", class_path, "-d", class_directory, *sources], check=True)
        subprocess.run(["jar", "--update", "--file", jar, "-C", class_directory, "."], check=True)


def main(distribution_directory, builds_directory):
    shutil.copytree(distribution_directory, builds_directory / CONTROL_NAME)
    for name, patch in find_patches().items():
        shutil.copytree(distribution_directory, builds_directory / name)
        compile_patch(patch, builds_directory / name)


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    main(*map(Path, sys.argv[1:]))
