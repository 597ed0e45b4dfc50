# Sandboxes and inherited process state

## Problem

Under gVisor, one closed connection made every node panic. Its `recvmsg` returns 0 at the end of a stream and leaves
`msg_controllen` unchanged, and the library then parsed an empty buffer as a receive timestamp.

## Options

| Option | Result |
|---|---|
| Skip the control data after a read of 0 bytes | Fixes the panic. A preloaded library that shifts the process's clock still makes every timestamp wrong, and a refused `SO_TIMESTAMP` still fails the connection. |
| **A plain `read`** | The timestamps served only the vote delay, which no timer uses any more. |

## The same kind

- **Socket options** failed a peer's or a client's connection if one was refused. None is needed for a right answer, so each is now
  tried by itself.
- **An ignored SIGCHLD** is inherited across `exec`, and makes the kernel discard exit statuses. The binary resets it first.
- **`setsid` returns 0** under the gVisor of December 2022, where `rustix` asserts a positive process id. The preloaded imitation of
  gVisor could not have shown that; a run under `runsc` itself did. The supervisor now calls it through `nix`.

`tests/network/sandboxes.rs` runs a network with a preloaded library that has the first behaviors, and one with SIGCHLD ignored.
