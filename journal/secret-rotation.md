# Rotating the cluster secret

## Problem

The secret was an input of every pair key and of three MACs (token, hello, envelope). Two peers with different secrets
could not exchange a packet, so a change meant stopping the whole cluster.

## Options

| option | verdict |
|---|---|
| Keep the secret in the pair key, and try both keys | Two keys per link, and a rule for which one a link sends with. Not built. |
| Distribute the new secret through the directory | A compromised peer would receive it too. Not built. |
| Accept two secrets, and apply each step by a restart | The least code, but three restarts of every node. Not built. |
| Accept two secrets, take the secret out of the pair key, and reload | Chosen. |

The pair key loses nothing against an outsider: both exchange keys are authenticated, by the directory or by the hello's
MAC. It does lose a defence against someone who can break X25519 and lacks the secret.

## What the first sketch missed

With the secret out of the key, an existing link never looked at the secret again, so a process with the withdrawn secret
would have stayed connected while it kept its links busy.

- Admitted packets now have their token checked every time. An HMAC per packet would cost too much, so the token became
  the same in both directions: the receiver compares it with its own, as one integer. HMACs are computed per packet only
  while two peers send with different secrets, during step 2.
- Introduced packets have no token. Those links drop packets after a withdrawal until a new handshake, which costs them
  one retransmission.

One secret per line of one file was rejected: `openssl rand -base64 64` writes two lines, and a binary secret may hold
newlines. SIGHUP was rejected, because it cannot report a bad file to the operator.

## Evidence

Measured: four processes under load go through the three steps and one restart, with every send acknowledged and every
delivery checked (`crates/cli/tests/operations/secret.rs`). The cost per packet was not measured.
