// Selection, progress and live updates. Every page is rendered by the console's server.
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

async function loadFile(input) {
  const message = document.getElementById("file-error");
  try {
    const text = new TextDecoder("utf-8", { fatal: true }).decode(await input.files[0].arrayBuffer());
    document.getElementById(input.dataset.loadInto).value = text;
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
    const text = await fetch(location.href).then((reply) => reply.ok && reply.text()).catch(() => null);
    document.getElementById("offline").hidden = Boolean(text);
    if (!text) continue;
    const main = new DOMParser().parseFromString(text, "text/html").querySelector("main");
    if (main.innerHTML !== previousHtml) {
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
  if (target.form) updateSelection(target.form);
});

document.addEventListener("click", ({ target }) => {
  if (target.matches("[data-reload]")) location.reload();
  if (target.matches("[data-back]")) history.back();
});

document.addEventListener("submit", ({ submitter }) => submitter?.setAttribute("aria-busy", "true"));

window.addEventListener("pageshow", () => {
  for (const button of document.querySelectorAll("[aria-busy]")) button.removeAttribute("aria-busy");
  [...document.forms].forEach(updateSelection);
});

pollPage();
