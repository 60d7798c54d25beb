// The server draws everything. This only fetches the drawing again, and says so when it cannot.
const [panels, trouble, answer, form] = ["main", "#trouble", "#answer", "#ask"].map((s) => document.querySelector(s));
let asked = "";

async function read(path) {
  const response = await fetch(path, { signal: AbortSignal.timeout(10000) });
  if (!response.ok) throw new Error(await response.text());
  return response.text();
}

async function refresh() {
  try {
    const drawing = await read("panels");
    const scrolled = [...panels.querySelectorAll(".scroll")].map((list) => list.scrollTop);
    panels.innerHTML = drawing;
    panels.querySelectorAll(".scroll").forEach((list, index) => (list.scrollTop = scrolled[index]));
    answer.textContent = asked && (await read(`explain?name=${encodeURIComponent(asked)}`));
    trouble.textContent = "";
  } catch (error) {
    trouble.textContent = `This page is out of date: the dashboard does not answer (${error.message}).`;
  }
}

form.addEventListener("submit", (event) => {
  event.preventDefault();
  asked = form.elements.name.value.trim();
  refresh();
});

(function keepFresh() {
  setTimeout(() => (document.hidden ? keepFresh() : refresh().then(keepFresh)), 2000);
})();
