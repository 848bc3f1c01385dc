// A service worker that holds a reload back while the gateway is away, since one that ends on the browser's
// error page loses the tab's key. It stores nothing, and not every browser lets it import a module.

const ROOT = new URL(registration.scope).pathname;
const PAGES = [ROOT, `${ROOT}status`];
const AWAY = [502, 503, 504];
const RETRY_MS = 1000;

/** While a reload waits, the old page stays, and sees whether its tab is closed. */
async function whenBack(request) {
  for (;;) {
    const response = await fetch(request).catch(() => null);
    if (response && !AWAY.includes(response.status)) return response;
    await new Promise((resolve) => setTimeout(resolve, RETRY_MS));
  }
}

addEventListener("install", () => skipWaiting());

addEventListener("fetch", (event) => {
  const { request } = event;
  if (request.isReloadNavigation && PAGES.includes(new URL(request.url).pathname)) event.respondWith(whenBack(request));
});
