"""Opens and closes rounds."""
