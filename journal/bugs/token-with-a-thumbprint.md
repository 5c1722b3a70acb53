# A genuine token with a certificate's thumbprint got 401

## How it showed

An independent test of the platform signed a token with `x5t#S256` in its header, and published the key without that field.

## Cause

The library's matcher demands that a key has every field that the header names.

## Fix

Keys are chosen by the header's algorithm and key id alone. The signature decides the rest.

## Tests

`IdentityProviderTest.aGenuineTokenMayNameACertificateThatItsKeyDoesNot`.

## Cost

None.
