# 2140. A depot's device with no name of its own trains its files again

**How it showed.** A device that joined with a depot's token loses its state folder and both notes of its name. It joins as a new device, and its followed files are trained again. It only warns of this.

**Cause.** Release 0.3.0 guessed such a device's former name from its lines. That guess went with [one folder for each name](../one-name-one-folder.md), and `--name SERIAL`, which replaces it, is not required.

**Fix.** None yet. A depot's device that follows files should be refused without `--name`.
