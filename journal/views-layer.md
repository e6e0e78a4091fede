# Views below the client

Background and method: [A console that states outcomes and costs](console-outcomes.md).

`views` imported the client's models, which imported it for `_repr_html_`, `plot()` and `to_csv()`. Those
methods are public, so `views` moved below the client and takes plain values. A report is a list of blocks
with one HTML and one terminal renderer, and a chart is a list of shapes that SVG and Matplotlib both paint.
