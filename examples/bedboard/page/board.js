const list = document.querySelector("#shelters");
const problem = document.querySelector("#problem");
/** @type {Map<string, HTMLElement>} */
const cards = new Map();
/** The shelters that this connection has called closed. @type {Set<string>} */
const closed = new Set();

/**
 * @param {Record<string, string>} fields
 * @returns {Promise<boolean>} whether the change was saved
 */
async function change(fields) {
  const id = crypto.getRandomValues(new Uint32Array(4)).join("-");
  try {
    const reply = await fetch("change", { method: "POST", body: new URLSearchParams({ ...fields, id }) });
    problem.textContent = await reply.text();
    return reply.ok;
  } catch {
    problem.textContent = "The board did not answer. Check the count before you repeat the change.";
    return false;
  }
}

/** @param {string} shelter @returns {HTMLElement} */
function addCard(shelter) {
  const card = document.querySelector("#card").content.firstElementChild.cloneNode(true);
  card.querySelector("h2").textContent = shelter;
  for (const button of card.querySelectorAll("button")) {
    button.onclick = () => {
      if (button.value !== "close" || confirm(`Take ${shelter} off the board?`)) change({ action: button.value, shelter });
    };
  }
  const next = [...list.children].find((other) => other.querySelector("h2").textContent.localeCompare(shelter) > 0);
  cards.set(shelter, list.insertBefore(card, next ?? null));
  return card;
}

/** @param {string} shelter @param {string} count */
function showCount(shelter, count) {
  const card = cards.get(shelter) ?? addCard(shelter);
  const beds = Number(count);
  card.querySelector("strong").textContent = count;
  card.querySelector("[value=take]").disabled = !(beds > 0);
  card.classList.toggle("full", !(beds > 0));
  card.hidden = closed.has(shelter);
}

function hideClosed() {
  for (const [shelter, card] of cards) card.hidden = closed.has(shelter);
}

/** @param {boolean} live @param {string} detail */
function showState(live, detail = "") {
  document.body.classList.toggle("live", live);
  const state = document.querySelector("#state");
  state.textContent = live ? "Live" : "Cut off: these counts may be old";
  state.title = detail;
}

/** The board sends something each second, so a longer silence is a lost link. */
function listen() {
  const events = new EventSource("events");
  let silence;
  const heard = () => {
    clearTimeout(silence);
    silence = setTimeout(() => {
      events.close();
      showState(false);
      listen();
    }, 5000);
  };
  /** @param {string} kind @param {(data: any) => void} act */
  const on = (kind, act) =>
    events.addEventListener(kind, (event) => {
      heard();
      act(JSON.parse(event.data));
    });
  on("beat", () => {});
  on("count", ([shelter, count]) => showCount(shelter, count));
  on("closed", ([shelter, isClosed]) => {
    if (isClosed) closed.add(shelter);
    else closed.delete(shelter);
    hideClosed();
  });
  on("interrupted", (cause) => showState(false, cause));
  on("synced", () => {
    hideClosed();
    showState(true);
  });
  events.onopen = () => closed.clear();
  events.onerror = () => showState(false);
  heard();
}
listen();

const form = document.querySelector("#add");
form.onsubmit = async (event) => {
  event.preventDefault();
  if (await change({ action: "add", ...Object.fromEntries(new FormData(form)) })) form.reset();
};
