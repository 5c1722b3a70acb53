# Serving the web page through server failures, and demo faults without root

**Decision:** The page may connect only to its own server and the seeds, and a service worker lets it reload when its
server is dead. `./tessera dev` simulates partitions inside the server process, so it needs no root. **Commit:**
`6d37425`. **Status:** still holds.

**The problem.** The planners' web page is served by one server, but must keep working when that server dies. The local
demo must also be able to cut a server off without root. None of this was measured; these are the options as we weighed
them.

**Where may the page connect?** It holds a token, so we want a policy that names its hosts. It must also
fail over. Naming all 800 servers would take a header of some 35 KB, out of date as soon as one joins, and
`connect-src *` names nothing. So the policy names the page's origin and the seeds, at most nine, which
a server knows from its command line. Any server forwards any request, so this costs at most a hop. The
price: a browser that can reach neither its own server nor a seed is stuck, though other servers are up.

**A reload when that server is dead** would show the browser's error page, with the unanswered edits
stranded under that origin. A service worker keeps the last `index.html`; the scripts are named for their
content and come from the ordinary cache. Browsers allow this only on HTTPS and `localhost`.

**Serving files.** They are read into a table at the start, and a request is a lookup. There is no path to
sanitise, and a new build can't change a page under a running server. The page is not in a jar, because then
building a server would need npm.

**Cutting a server off without root.** `tessera torture` uses the kernel's firewall, which a newcomer's
`./tessera dev` can't. A relay in the `dev` process would need no hook in the server, but every datagram of every
dev cluster would pass through it, and so would clients, as a server advertises one address for both. We
chose a wrapper around the core's `Network`, which drops what would cross the cut. It exists only in a
server that was started with a hidden flag, and takes its orders from a file, never from a socket.

**The pretend colleagues** work only while a page polls the controls. Otherwise a script that reads a demo
board twice would find that it had changed.
