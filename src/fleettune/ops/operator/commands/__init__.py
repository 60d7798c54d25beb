"""The operator's commands. They import little until they run, since `fleettune --help` loads them on a device too."""
