/** Returns the body of a successful response, or else throws the server's error message. */
export async function jsonOf<T>(pending: Promise<Response>): Promise<T> {
  const response = await pending;
  const body = await response.json();
  if (!response.ok) throw new Error(body.message ?? `HTTP status ${response.status}`);
  return body;
}
