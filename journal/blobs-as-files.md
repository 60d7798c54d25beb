# Blobs as files
