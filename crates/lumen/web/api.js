// Requests to the peer, authenticated by this tab's session.

const TOKEN_KEY = "lumen-session";
const TIMEOUT_MS = 60_000;
/** The causes that any request can meet, each with the user's next step. */
const ERROR_MESSAGES = {
  unauthorized: "This tab is not logged in: a link works once, and a session ends when the peer restarts. Run `lumen open`.",
  unreachable: "The peer does not answer. If it has restarted or stopped, run `lumen open`.",
  overloaded: "The peer is busy. Try again in a moment.",
};

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/**
 * Returns the JSON response. A thrown error has the API's `code`, or `unreachable`, and a message
 * that names the next step. `options.messages` has the messages for this request, by code: texts, or functions of the API's message.
 */
export async function sendRequest(path, options = {}, token = sessionStorage.getItem(TOKEN_KEY)) {
  const headers = { Authorization: `Bearer ${token}`, Accept: "application/json" };
  const { code, message, body, retractions } = await fetch(path, { signal: AbortSignal.timeout(TIMEOUT_MS), ...options, headers, cache: "no-store" })
    .then(async (response) => (response.ok ? { body: await response.json() } : response.json().then(({ error, ...details }) => ({ ...error, ...details }))))
    .catch(() => ({ code: "unreachable" }));
  if (!code) return body;
  const fallback = `The peer reports: ${message}. Run \`lumen status\` for the cause, then try again.`;
  const text = options.messages?.[code] ?? ERROR_MESSAGES[code] ?? fallback;
  throw Object.assign(new Error(typeof text === "function" ? text(message) : text), { code, retractions });
}

/** Exchanges the login code in the URL, if there is one, for a session token. Returns whether it did. */
export async function startSession() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  if (!code) return false;
  history.replaceState(null, "", "/");
  // After a used code, the next request shows whether the tab still has a session.
  const session = await sendRequest("/v1/page-sessions", { method: "POST" }, code).catch((error) => (error.code === "unauthorized" ? null : Promise.reject(error)));
  if (session) sessionStorage.setItem(TOKEN_KEY, session.token);
  return session !== null;
}
