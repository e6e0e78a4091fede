"""Certificate authority, provisioning and the local cluster."""
