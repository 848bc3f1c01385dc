// What a tab keeps for its user across a reload. None of it may outlive her signing out, or its draft.

import { outputPath } from "./api.js";

const PREFIX = "enbanc.#";
/** A slot that ends with a draft's id goes with that draft. */
export const formSlot = (view, id = "") => `${view}/${id}`;

const otherTabs = new BroadcastChannel("enbanc.deleted");
/** Characters. When the browser's quota is full, the texts that are shorter are still kept. */
const LONG = 100_000;
/** The values that the quota had no room for, as JSON. They last until a reload, before which she is asked. */
const overflow = new Map();
let sealed = false;

export function slots() {
  const stored = Object.keys(sessionStorage).flatMap((name) => (name.startsWith(PREFIX) ? [name.slice(PREFIX.length)] : []));
  return [...new Set([...stored, ...overflow.keys()])];
}

export const recall = (slot) => JSON.parse(overflow.get(slot) ?? sessionStorage.getItem(PREFIX + slot));

export function drop(slot) {
  overflow.delete(slot);
  sessionStorage.removeItem(PREFIX + slot);
}

export const holdsWork = () => slots().some((slot) => slot !== "user");

export function keep(slot, value) {
  if (sealed) return;
  drop(slot);
  if (store(slot, JSON.stringify(value))) return;
  overflow.set(slot, JSON.stringify(value));
  store(slot, JSON.stringify(value, (name, part) => (name !== "terms" && part?.length > LONG ? "" : part)));
}

function store(slot, json) {
  try {
    sessionStorage.setItem(PREFIX + slot, json);
    return true;
  } catch {
    return false;
  }
}

/** With `seal`, a request that is still under way cannot put anything back. */
export function dropAll({ seal = false } = {}) {
  slots().forEach(drop);
  sealed = seal;
}

/**
 * Say that a draft no longer exists, to this user's tabs. Each hears a `draft-deleted` event.
 * Other users' tabs must not listen, since their drafts never exist for this one.
 */
export function announceDeleted(id) {
  otherTabs.postMessage({ id, user: recall("user") });
  dropDraft(id);
}

function dropDraft(id) {
  slots().filter((slot) => slot.endsWith(`/${id}`)).forEach(drop);
  dispatchEvent(new CustomEvent("draft-deleted", { detail: id }));
}

/** Look for drafts that were deleted where no tab saw it: on another computer, or by the operator. */
export function dropOrphans(api, onScreen = []) {
  const edited = slots().map((slot) => slot.split("/")[1]);
  for (const id of new Set([...onScreen, ...edited].filter(Boolean))) {
    api.read(outputPath(id)).catch((error) => error.status === 404 && announceDeleted(id));
  }
}

addEventListener("beforeunload", (event) => overflow.size && event.preventDefault());
otherTabs.onmessage = ({ data }) => data.user === recall("user") && dropDraft(data.id);
