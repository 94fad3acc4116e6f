package org.reachline.states.encoding.part;

import java.util.List;

/**
 * A part that a configuration may be cut into.
 *
 * @param complete whether it has every state that any environment reaches, with no cap on tokens
 * @param finer the pieces that could replace it, if any
 */
record Piece(GrowingPart part, boolean complete, List<Piece> finer) {}
