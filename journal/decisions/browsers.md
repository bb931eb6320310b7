# Web pages and an insecure cluster

A request that may come from a browser is answered only under a name that no stranger can own.
Any other request may use any name.
The peer port wants a header that no page can send.

**The problem.** We refused other origins. But a page can have its own name resolve to 127.0.0.1, and is then of the same origin. With
a browser's headers, such a request ran SQL and deleted a database, and a plain POST to the peer port added a node.

**Options.** A list of host names for every request is the usual cure. It would shut out every application behind a load balancer
until someone set a flag, and put a check into the fast parser. Looking only at `Origin` and `Sec-Fetch-Site` misses the export: over
plain HTTP a browser sends neither with a GET to its own origin. So a GET also counts as a browser's if it has `Accept-Language`, which
a page can change but not remove, or a browser's `User-Agent`. Node.js sends `Accept-Language` too, but with `Sec-Fetch-Mode` and no
`Sec-Fetch-Site`, a pair that browsers send together or not at all. The fast parser takes only a POST without `Origin`, so it is unchanged.

This rests on what browsers are specified and known to send. The tests send those headers; they do not rebind a real browser.

## Details that the manual leaves out

These hold for 0.2.0.

### The client port

Against DNS rebinding, it answers browsers only under addresses, names without a dot, `.localhost`, `.local`, `.internal`, its own names, and those given with `--allow-host`.
