/**
 * Reads place/transition nets in PNML, as editors save them. A label that could change the behaviour is either honoured
 * or refused, never skipped; that includes every label that is not known here. Attributes and tool data are searched
 * for the words of each known {@link org.reachline.model.language.pnml.Extension}.
 *
 * <p>A label's value may be its {@code <text>}, its {@code <value>}, bare text or an attribute. TAPAAL's interval
 * {@code [0,inf)} and invariant {@code < inf} constrain nothing. The encoding is the one that the XML declares.
 *
 * <p>What could be read in two ways is refused: a repeated label or id, an arc with two types or weights, bare text in a
 * node, a node outside the net, an attribute's default in a DTD, and an inhibitor arc that has weight 0, leaves a
 * transition or is marked only in tool data. But a {@code weight} beside an inscription of 1 is TAPAAL's weight.
 */
package org.reachline.model.language.pnml;
