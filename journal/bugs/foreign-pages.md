# Foreign pages got past the origin check

## How it showed

A site that pointed its own name at a server got 200, and any site could call the controls of `tessera dev`. Both still needed a token.

Found by the review of `c04ea8f6`.

## Cause

`OriginPolicy` trusted any origin that matched the `Host` header, and `DevControls` checked none.

## Fix

A page counts as the server's own only over HTTPS, at an IP address or `localhost`, or at an advertised address. A browser's GET with a token and without an origin is judged by its `Host`. The controls accept only loopback origins and hosts.

## Test

`SecurityConfigTest.aNameThatASitePointsAtTheServerDoesNotMakeItsPageTheServersOwn`, `aForeignPageGetsNothingEvenWithAGoodToken` and `DevTest`.

## Cost

A page that is opened over plain HTTP, under a name that no server advertises, now needs `--allow-origin`.

## What is left

Such a site can still GET what needs no token: the page, `/healthz`, `/readyz` and the API's description.

## The attempt to break it

A program that sends `Accept-Language`, as a phone's HTTP library does, was taken for a rebound page when it called a plain server by name. A browser sends its origin with everything but a GET or a HEAD,
so other requests are accepted again (`SecurityConfigTest.aPostWithALanguageAndNoOriginIsNotFromAPage`). Such a program's GET still needs `--allow-origin http://NAME`, since it cannot be told from a page's.
