"""The concepts of the synthetic OMOP data, with a few of their ancestors."""
