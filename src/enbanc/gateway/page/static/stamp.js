// A service worker that adds the time to a provider's return, without the network. If the gateway is away, the
// browser's error page then holds an address that the page can tell from a fresh return.

addEventListener("install", () => skipWaiting());

addEventListener("fetch", (event) => {
  const url = new URL(event.request.url);
  if (url.searchParams.has("returned_at")) return;
  url.searchParams.set("returned_at", Date.now());
  event.respondWith(Response.redirect(url));
});
