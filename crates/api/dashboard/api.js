// Calls the API with the token of this tab.

const REQUEST_TIMEOUT_MS = 12_000;

export async function fetchRoute(path) {
  // The API's tokens are visible ASCII, and `fetch` throws for some other characters.
  const readToken = () => sessionStorage.getItem("token")?.replace(/[^!-~]/g, "");
  const token = readToken();
  const options = { headers: { authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  const response = await fetch(path, options).catch((cause) => {
    throw new Error(`The node does not answer: ${cause.message}`);
  });
  if (response.status === 401) {
    if (token === readToken()) setToken(null);
    throw new Error("The node refused the token.");
  }
  if (!response.ok) {
    const { message, code } = await response.json();
    throw Object.assign(new Error(message), { code });
  }
  return response;
}

export const fetchJson = async (path) => (await fetchRoute(path)).json();

export function setToken(token) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
  document.querySelector("#login").hidden = Boolean(token);
  document.querySelector("main").hidden = !token;
}
