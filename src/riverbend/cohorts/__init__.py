"""Code lists, ATLAS cohort definitions and the OMOP vocabulary, expanded on the client."""
