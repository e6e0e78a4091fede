# Scan rounds

[scan-rounds-argument.md](scan-rounds-argument.md) has the mechanism and its proof.
