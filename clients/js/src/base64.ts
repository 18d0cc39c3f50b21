// Base64, by loops over typed arrays: Uint8Array.from with a callback is thirty times slower.

export function decodeBase64(text: string): Uint8Array {
  const binary = atob(text);
  const bytes = new Uint8Array(binary.length);
  for (let i = 0; i < binary.length; i++) bytes[i] = binary.charCodeAt(i);
  return bytes;
}

// A call takes only so many arguments.
const pieceBytes = 8192;

export function encodeBase64(bytes: Uint8Array): string {
  let binary = "";
  for (let i = 0; i < bytes.length; i += pieceBytes) {
    binary += Reflect.apply(String.fromCharCode, undefined, bytes.subarray(i, i + pieceBytes));
  }
  return btoa(binary);
}
