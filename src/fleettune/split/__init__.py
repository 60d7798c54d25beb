"""The split server: it runs the layers above the cut, as one worker of each cluster's replica."""
