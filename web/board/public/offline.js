// Keeps the last copy of the page, so that a reload works while the server that it came from is
// down. The files that the page names never change, and come from the browser's ordinary cache.

const PATIENCE_MS = 1500; // A paused server accepts the connection and then says nothing.
const HOME = new URL(".", self.location.href).pathname;

async function refresh() {
  const page = await fetch(HOME);
  if (page.ok) await (await caches.open("page")).put(HOME, page.clone());
  return page;
}

async function freshOrKept() {
  const fresh = refresh();
  const late = new Promise((resolve) => setTimeout(resolve, PATIENCE_MS));
  const page = await Promise.race([fresh, late]).catch(() => undefined);
  // A load balancer answers for a server that is down with a status of 500 or more.
  return page?.status < 500 ? page : ((await caches.match(HOME)) ?? fresh);
}

self.addEventListener("install", (event) => event.waitUntil(refresh()));
self.addEventListener("fetch", (event) => {
  const { mode, url } = event.request;
  if (mode === "navigate" && new URL(url).pathname === HOME) event.respondWith(freshOrKept());
});
