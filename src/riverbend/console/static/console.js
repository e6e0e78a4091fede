// Selection, the editor, progress and live updates. Every page is rendered by the console's server.
"use strict";

function updateSelection(form) {
  const bar = form.querySelector("[data-selection]");
  if (!bar) return;
  const boxes = [...form.querySelectorAll("input[name=id]")];
  const count = boxes.filter((box) => box.checked).length;
  bar.querySelector("[data-selection-count]").textContent = count
    ? `${count} selected`
    : "Select requests to decide several at once.";
  for (const button of bar.querySelectorAll("button")) button.disabled = count === 0;
  const selectAll = form.querySelector("[data-select-all]");
  if (selectAll) {
    selectAll.checked = count > 0 && count === boxes.length;
    selectAll.indeterminate = count > 0 && count < boxes.length;
  }
}

// A browser restores boxes by position, although the list may have changed. So each box has
// autocomplete="off", and the history entry keeps the selection by request id.
const listSelectionBoxes = () => document.querySelectorAll("input[type=checkbox][name=id]");
// Back restores the texts of a run's form, so it must also restore the boxes that lower its cost.
const listRunBoxes = () => document.querySelectorAll("input[name^='omit:'], input[name=reuse]");

function saveSelection() {
  const selection = { ...history.state };
  for (const box of listSelectionBoxes()) selection[box.value] = box.checked;
  for (const box of listRunBoxes()) selection[box.name] = box.checked;
  history.replaceState(selection, "");
}

// A comment leads to a new history entry of the same page, which takes over the selection.
const CARRIED_SELECTION_KEY = "carried-selection";

function restoreSelection() {
  const carried = sessionStorage.getItem(CARRIED_SELECTION_KEY);
  sessionStorage.removeItem(CARRIED_SELECTION_KEY);
  if (carried) history.replaceState(JSON.parse(carried), "");
  for (const box of listSelectionBoxes()) box.checked = history.state?.[box.value] ?? box.checked;
  for (const box of listRunBoxes()) {
    box.checked = history.state?.[box.name] ?? box.checked;
    if (box.checked) box.closest("details")?.setAttribute("open", "");
  }
}

// Replace the parts of a review that depend on the ticked requests. Stale ones stay hidden.
let latestTotalsQuery;
let totalsUpdate;
function updateTotals(form) {
  const update = (totalsUpdate = replaceTotals(form).finally(() => {
    if (totalsUpdate === update) totalsUpdate = undefined;
  }));
}

// The totals can have a box that must be ticked, so a decision waits until they are shown.
async function submitAfterTotals(button) {
  button.setAttribute("aria-busy", "true");
  while (totalsUpdate) await totalsUpdate;
  button.removeAttribute("aria-busy");
  if (!button.disabled) button.form.requestSubmit(button);
}

async function replaceTotals(form) {
  const parts = [...document.querySelectorAll("[data-follows-selection]")];
  if (!form.querySelector("[data-follows-selection]")) return;
  const query = new URLSearchParams({ action: form.querySelector("[name=action]").value });
  for (const id of new FormData(form).getAll("id")) query.append("id", id);
  latestTotalsQuery = query;
  for (const part of parts) part.hidden = true;
  const page = query.has("id") && (await fetchPage(`review?${query}`));
  if (!page || query !== latestTotalsQuery) return;
  // Without the hub, the review is another page.
  if (!page.getElementById(parts[0].id)) return location.reload();
  for (const part of parts) part.replaceWith(page.getElementById(part.id));
}

// The browser itself follows a redirect, so that the address and the notice are the next page's.
async function fetchPage(address) {
  const readReply = (reply) =>
    reply.type === "opaqueredirect" ? new Promise(() => location.reload()) : reply.ok && reply.text();
  const text = await fetch(address, { redirect: "manual" }).then(readReply).catch(() => null);
  document.getElementById("offline").hidden = Boolean(text);
  return text && new DOMParser().parseFromString(text, "text/html");
}

// The tab keeps one draft for each request that was copied, and one without an origin.
const editor = document.getElementById("source");
const getDraftKey = () => `draft:${editor.form.elements.origin.value}`;

function saveDraft() {
  const { assignments } = editor.form.elements;
  sessionStorage.setItem(getDraftKey(), JSON.stringify([editor.value, assignments.value]));
  updateEditor();
}

function restoreDraft() {
  const { assignments } = editor.form.elements;
  const draft = sessionStorage.getItem(getDraftKey());
  if (draft) [editor.value, assignments.value] = JSON.parse(draft);
  if (location.search) saveDraft();
  else updateEditor();
}

// A discarded draft is kept until the next one is discarded.
const getDiscardedKey = () => `discarded-${getDraftKey()}`;

function discardDraft() {
  const draft = sessionStorage.getItem(getDraftKey());
  if (draft) sessionStorage.setItem(getDiscardedKey(), draft);
  sessionStorage.removeItem(getDraftKey());
}

function undoDiscard() {
  const draft = sessionStorage.getItem(getDiscardedKey());
  sessionStorage.removeItem(getDiscardedKey());
  discardDraft();
  sessionStorage.setItem(getDraftKey(), draft);
  restoreDraft();
}

// Number the lines, and hide the outcome of a check once the text differs from the checked one.
function updateEditor() {
  document.getElementById("discarded-draft").hidden = !sessionStorage.getItem(getDiscardedKey());
  const numbers = document.getElementById("line-numbers");
  numbers.textContent = editor.value.split("\n").map((_, index) => index + 1).join("\n");
  numbers.scrollTop = editor.scrollTop;
  const outcome = document.getElementById("processed");
  if (!outcome) return;
  const fields = [...editor.form.querySelectorAll("textarea")];
  outcome.hidden = fields.some((field) => field.value !== field.defaultValue);
  document.getElementById("unprocessed").hidden = !outcome.hidden;
}

async function loadFile(input) {
  const message = document.getElementById("file-error");
  try {
    const text = new TextDecoder("utf-8", { fatal: true }).decode(await input.files[0].arrayBuffer());
    discardDraft();
    document.getElementById(input.dataset.loadInto).value = text;
    saveDraft();
    message.hidden = true;
  } catch {
    message.hidden = false;
  }
  input.value = "";
}

// While the page has an element with data-live, fetch it again after that many milliseconds.
async function pollPage() {
  let previousHtml = document.querySelector("main").innerHTML;
  for (let marker; (marker = document.querySelector("[data-live]")); ) {
    await new Promise((resolve) => setTimeout(resolve, Number(marker.dataset.live)));
    if (document.hidden) continue;
    const page = await fetchPage(location.href);
    if (!page) continue;
    const main = page.querySelector("main");
    // A new page would discard a comment that is being written.
    const isEditing = [...document.querySelectorAll("textarea")].some((field) => field.value !== field.defaultValue);
    if (main.innerHTML !== previousHtml && !isEditing) {
      previousHtml = main.innerHTML;
      document.querySelector("main").replaceWith(main);
      document.querySelector(".notices [role=status]")?.remove();
      [...document.forms].forEach(updateSelection);
    }
  }
}

document.addEventListener("change", ({ target }) => {
  if (target.matches("[data-load-into]")) loadFile(target);
  if (target.matches("[data-select-all]")) {
    for (const box of target.form.querySelectorAll("input[name=id]")) box.checked = target.checked;
  }
  if (target.type === "checkbox") saveSelection();
  if (target.form) updateSelection(target.form);
  if (target.name === "id") updateTotals(target.form);
});

editor?.form.addEventListener("input", saveDraft);
editor?.addEventListener("scroll", updateEditor);

document.addEventListener("click", (event) => {
  const { target } = event;
  if (totalsUpdate && target.matches("button[name=action]")) {
    event.preventDefault();
    submitAfterTotals(target);
  }
  if (target.matches("[data-reload]")) location.reload();
  if (target.matches("[data-back]")) history.back();
  if (target.matches("[data-discard-draft]")) discardDraft();
  if (target.matches("[data-undo-discard]")) undoDiscard();
});

// A download does not leave the page, so nothing would clear the flag.
document.addEventListener("submit", ({ submitter, target }) => {
  if (target.matches("[data-carries-selection]")) sessionStorage.setItem(CARRIED_SELECTION_KEY, JSON.stringify(history.state));
  if (submitter && !submitter.matches("[data-download]")) submitter.setAttribute("aria-busy", "true");
});

document.addEventListener("formdata", ({ target, formData }) => {
  if (!target.matches("[data-keeps-selection] form")) return;
  for (const box of listSelectionBoxes()) if (box.checked) formData.append("id", box.value);
});

window.addEventListener("pageshow", () => {
  for (const button of document.querySelectorAll("[aria-busy]")) button.removeAttribute("aria-busy");
  [...document.forms].forEach(updateSelection);
  const clearedBox = document.querySelector("input[name=id][checked]:not(:checked)");
  if (clearedBox) updateTotals(clearedBox.form);
  if (editor) restoreDraft();
});

restoreSelection();
pollPage();
