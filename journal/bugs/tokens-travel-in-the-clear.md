# Tokens travelled unencrypted by default

Status: fixed

A secure node started on a public address without TLS, and only warned. The examples of `serve --help` did just that. Two more ways had the same
cause, that plain HTTP was what one got by saying nothing: `deploy/haproxy.cfg` listened on every interface without TLS, and the command line took a bare
`HOST:PORT` for `http://`, so that it sent an admin token in the clear even to a node that spoke only TLS.

## The rule

A token leaves a machine unencrypted only where the operator has said so: `serve --plain-http`, `FLOTILLA_BIND` without a certificate, or `http://` in a URL.

The node judges the address that its port really has. A first version read the flag, and took the name `localhost` for loopback; but a name leads wherever
`/etc/hosts` says, and other names may lead to loopback. The check comes before the data directory is touched.

Making a certificate from the cluster's secret, as for the peer port, would have needed no flag. No stock client would trust it.
