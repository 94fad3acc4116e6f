/**
 * One owner's {@link org.reachline.states.words words}: for each marking, a table of those that were visited, and the <i>letters</i>
 * that have come for it since. Letters are also all that owners send each other and write into checkpoints.
 *
 * <p>Owners have one thread each, and need no rounds. The marking with the lowest depth has the next turn, and only a
 * move that starts or ends a long timer adds to the depth. A turn adds the letters in its {@code Mailboxes} to its
 * {@code WordTables}. Each new state is expanded and counted at once.
 */
package org.reachline.explore.words;
