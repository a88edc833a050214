// Polls the node, and chooses the page.
import { call, Problem } from "./api.js";
import { noteMerges, openData } from "./data.js";
import { byId } from "./dom.js";
import { closeKey, openKey } from "./key.js";
import { showMesh } from "./mesh.js";
import { recount, showStory } from "./story.js";
import { announce, judge } from "./verdict.js";
import { clock } from "./words.js";

const pollMs = 1000, hiddenPollMs = 10000, trafficMs = 2000;

/** @type {import("./api.js").Status | undefined} */
let status;
/** @type {import("./api.js").Traffic[]} */
let traffic = [];
let heardAt = 0, trafficAt = 0, timer = 0, polling = false;

function draw() {
  if (!status || byId("island").hidden) return;
  showStory(status, draw);
  showMesh(status, traffic);
}

async function poll() {
  if (polling) return;
  polling = true;
  clearTimeout(timer);
  try {
    const latest = (status = /** @type {import("./api.js").Status} */ (await call("status")));
    heardAt = Date.now();
    document.body.classList.remove("outdated");
    byId("whoami").textContent = `seen from ${latest.node}, a ${latest.role} in ${latest.site}`;
    await noteMerges(latest);
    announce(judge(latest));
    if (!document.hidden && Math.abs(heardAt - trafficAt) >= trafficMs) [traffic, trafficAt] = [await call("traffic"), heardAt];
    draw();
  } catch (error) {
    // An old picture must never pass for a present one.
    const forbidden = error instanceof Problem && error.code === "NOPERM";
    document.body.classList.toggle("outdated", !forbidden || heardAt > 0);
    const reason = error instanceof Error ? error.message : error;
    announce({ tone: forbidden ? "warn" : "bad", headline: forbidden ? "You may not see the mesh" : `No news from ${status?.node ?? "this node"}`,
      detail: `${heardAt ? `What is below is from ${clock(heardAt)}: ` : ""}${reason}.${forbidden ? "" : " Try another node's dashboard."}` });
  }
  polling = false;
  timer = setTimeout(poll, document.hidden ? hiddenPollMs : pollMs);
}

function turnPage() {
  const page = ["#keys", "#conflicts"].includes(location.hash) ? location.hash : "#mesh";
  document.querySelectorAll("nav a").forEach((a) => a.setAttribute("aria-current", a.getAttribute("href") === page ? "page" : "false"));
  byId("island").hidden = page !== "#mesh";
  byId("data").hidden = page === "#mesh";
  closeKey();
  recount();
  if (page !== "#mesh") openData(page === "#conflicts", history.state?.prefix ?? "");
  if (history.state?.opened) openKey(history.state.opened);
  draw();
}

addEventListener("hashchange", turnPage);
addEventListener("resize", draw);
document.addEventListener("visibilitychange", poll);
byId("roster").addEventListener("toggle", draw);
byId("roster-filter").addEventListener("input", draw);
turnPage();
poll();
