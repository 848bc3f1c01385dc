// A service worker for when the gateway is away. Nothing of ours runs on the browser's error page, so nothing
// there can tell her from the next person. It stores nothing, and not every browser lets it import a module.

const ROOT = new URL(registration.scope).pathname;
const PAGES = [ROOT, `${ROOT}status`];
const AWAY = [502, 503, 504];
const RETRY_MS = 1000;

/** A provider's return gets its time without the network, so that the page can tell a repeat of it. */
function stamped(url) {
  url.searchParams.set("returned_at", Date.now());
  return Response.redirect(url);
}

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
  const url = new URL(request.url);
  if (url.pathname.startsWith(`${ROOT}sign-in/`) && !url.searchParams.has("returned_at")) {
    event.respondWith(stamped(url));
  }
  // A return must not wait, since she may have gone by the time that it signs her in.
  if (request.isReloadNavigation && PAGES.includes(url.pathname) && !url.hash.startsWith("#sign-in?")) {
    event.respondWith(whenBack(request));
  }
});
