"""The split server: it runs the layers above each device's cut, on replicas that many devices share."""
