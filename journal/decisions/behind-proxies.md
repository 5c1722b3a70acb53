# Working behind proxies

Situations from other systems' bug reports were tried behind nginx. Two of the failures needed a design.

## The page, while builds are mixed

A browser got the page from one build and asked another for its script. Over half of twelve visits were blank.

| Option | Result |
| --- | --- |
| A server fetches a file that it lacks from its peers. | It cannot help when the request reaches a server of `7e778559`, and lets a request without a token cause traffic between servers. Not built. |
| The page retries its script until the balancer picks the right server. | With one upgraded server among hundreds it never does. Not built. |
| **The page is one file** (`WholePage`). | No second request exists. Its script and style are allowed by their hashes. |

The page of `7e778559` still asks for its files, so a server that lacks one redirects the browser to the same address, up to 18 times. With one old server and two new ones behind nginx, none of twelve visits was blank.

The page was 1 KB and cached files of 225 KB. It is now about 230 KB with an `ETag`, so a repeated visit costs one 304, and an upgrade costs the font again. An earlier check of path prefixes looked for a `<script src>`, which no longer exists. Its copy checks that every address in the page is relative.

## Commands that ask every server

`verify`, `secrets`, `slow` and `audit` called each server at its own address, in the scheme of `--url`. Behind a proxy that terminates TLS, that is TLS to a server that speaks none.

| Option | Result |
| --- | --- |
| Use the scheme that the server advertises. | An admin's token would leave TLS on the operator's network. |
| Ask the proxy again until the wanted server answers. | A proxy with one upstream, or with affinity, never gets there. |
| Carry the questions over the servers' own links. | Five answers would each need a second encoding, and a new format. |
| **The server at `--url` relays the request** (`Relay`, `ServerUrls`). | The token crosses only the network on which the proxy already sends it. It also serves an operator who cannot reach the servers at all. |

Servers with TLS do not relay, since they know no private authority by which to check each other.
