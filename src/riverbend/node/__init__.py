"""What hub and owner processes share."""
