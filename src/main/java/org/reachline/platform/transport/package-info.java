/**
 * Authenticated links between nodes.
 *
 * <p>Each {@code Topic} has its own links, so messages of different topics may pass each other. The catalog and
 * scheduling each have a {@code Lane}. States, checkpoints and the store share a third, which also accepts new
 * connections.
 *
 * <p>Nothing reaches a node before the {@code Handshake} has proved the secret. A malformed frame, or a message of over
 * 64 MiB, closes its link and no other. All else is bounded too: the links ({@code Acceptor}, {@code Dialer}), the
 * unsent bytes, past which a send fails ({@code FrameQueue}, {@code Lane}), and the time for which a link may be silent
 * or unused ({@code OutgoingLink}, {@code Link}). The next message opens a closed link again.
 */
package org.reachline.platform.transport;
