# Decoding calls

**Problem.** At 40,000 postings a second, five CPUs have 125 µs for each. A posting, as
`@libsql/client` sends it, is 1,600 bytes of JSON, of which about 100 are its arguments.

| Decoder, on that posting, one core | µs | Allocations |
|---|---|---|
| `encoding/json` into structs | 31–34 | 125 |
| `go-faster/jx` into reused arenas | 7.0–7.2 | 0 |
| `jx`, only skipping the text, as a floor for that library | 3.2–3.4 | |
| A known shape | 0.67 | 0 |

Only the leader decodes: the node that accepts a call forwards its bytes. Encoding the response
takes 0.35 µs.

**Shapes.** The profile of the second row was flat, with over a third in finding the next token, so
tuning could not gain much. But an application sends the same text every time, except for the
values. A decoder therefore keeps up to 32 recent bodies, decoded, with holes where the values and
the baton go. A body that matches between the holes needs only its holes read. Any doubt falls back
on the full decoder, which converts values with the same function. Two fuzz targets require that
knowing a shape never changes a result. Shapes are learned from traffic and know no schema.

**What failed.** The first version tried every shape from the front. When no two bodies were alike
and they differed near their end, it read all the holes 32 times over: 30 µs, four times worse than
having no shapes. Comparing the two ends first, and trying at most four shapes, brought that to
7.7 µs, and to 10–11 µs when bodies differ only just before their last value.
