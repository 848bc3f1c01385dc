// A tab keeps its key through a reload, and through nothing else: a browser gives a closed tab its storage
// back when anybody reopens it. The gateway writes this script into each page, so no page is ever without it.

{
  const CLOCKS_MS = 500;
  const WORKER = "assets/worker.js";
  const [{ type = "reload" } = {}] = performance.getEntriesByType("navigation"); // With none, the clock decides.
  // Firefox's `timeOrigin` misses every step that the clock has made since the tab's process started.
  const began = Date.now() - performance.now();

  for (const slot of ["enbanc.key", "enbanc.admin-key"]) {
    const left = `${slot}.left`;
    const leftAt = Number(sessionStorage.getItem(left));
    // Anybody can reload an error page. A reload of our own page begins before that page goes.
    const reloaded = type === "reload" && began < leftAt + CLOCKS_MS && leftAt < Date.now() + CLOCKS_MS;
    // A tab that the browser only put to sleep was never closed.
    if (!reloaded && !document.wasDiscarded) sessionStorage.removeItem(slot);
    sessionStorage.removeItem(left);
    addEventListener("pagehide", ({ persisted: keptForBack }) => {
      if (keptForBack) sessionStorage.removeItem(slot);
      if (sessionStorage.getItem(slot)) sessionStorage.setItem(left, Date.now());
    });
  }

  const policy = window.trustedTypes?.createPolicy("worker", { createScriptURL: () => WORKER });
  navigator.serviceWorker?.register(policy?.createScriptURL("") ?? WORKER, { scope: "./" }).catch(console.warn);
}
