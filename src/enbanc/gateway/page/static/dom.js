// Building and finding elements. Strings only ever become text nodes.

// Signing out replaces the body. Work that is still under way then writes to this one, which nobody sees.
const { body } = document;

export const byId = (id) => body.querySelector(`#${id}`);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children);
  return made;
}

/** Show `message` in `box`, or hide the box if there is none. A bar shows the share that is `done`, if given. */
export function say(box, message = "", tone = "error", done = null) {
  box.textContent = message;
  box.ariaLive = done === null ? null : "off"; // Or a screen reader would say every step.
  if (done !== null) box.append(element("progress", { value: done, ariaHidden: true }));
  box.dataset.tone = tone;
  box.hidden = !message;
}

/** Run `work`, unless `control` is still busy with the last. Disabling it would drop the keyboard's focus. */
export async function whileBusy(control, work) {
  if (control.ariaBusy === "true") return;
  control.ariaBusy = true;
  try {
    await work();
  } finally {
    control.ariaBusy = false;
  }
}

export const number = (value, digits = 0) =>
  value.toLocaleString("en", { minimumFractionDigits: digits, maximumFractionDigits: digits });

export const counted = (count, noun) => `${number(count)} ${noun}${count === 1 ? "" : "s"}`;

export const percent = (share, digits = 1) => `${number(100 * share, digits)}%`;

export const listed = (names) => new Intl.ListFormat("en-GB").format(names);

const DATE_TIME = new Intl.DateTimeFormat(undefined, { dateStyle: "medium", timeStyle: "short" });

export const dateTime = (unixTime) => DATE_TIME.format(1000 * unixTime);
