"""Creates the tables of the replicated states, and opens the data of earlier releases."""
