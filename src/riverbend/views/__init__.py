"""Tables, charts and HTML for notebooks, the console and the terminal."""
