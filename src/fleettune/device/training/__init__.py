"""What a device computes: legs, measurements and fingerprints."""
