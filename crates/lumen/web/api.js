// Requests to the peer, authenticated by this tab's session.

const TOKEN_KEY = "lumen-session";

export const sleep = (milliseconds) => new Promise((resolve) => setTimeout(resolve, milliseconds));

/** Returns the JSON response. A thrown error has the API's `code`, or `unreachable`. */
export async function sendRequest(path, options = {}, token = sessionStorage.getItem(TOKEN_KEY)) {
  const headers = { Authorization: `Bearer ${token}`, Accept: "application/json" };
  const response = await fetch(path, { ...options, headers, cache: "no-store" }).catch((cause) => {
    throw Object.assign(new Error("The peer does not answer.", { cause }), { code: "unreachable" });
  });
  const body = await response.json();
  if (!response.ok) throw Object.assign(new Error(), body.error);
  return body;
}

/** Exchanges the login code in the URL, if there is one, for a session token. */
export async function startSession() {
  const code = new URLSearchParams(location.hash.slice(1)).get("code");
  if (!code) return;
  history.replaceState(null, "", "/");
  const { token } = await sendRequest("/v1/page-sessions", { method: "POST" }, code);
  sessionStorage.setItem(TOKEN_KEY, token);
}
