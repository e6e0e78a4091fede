"""What the hub does after an epoch, when its log may be an old copy. See docs/hub.md."""
