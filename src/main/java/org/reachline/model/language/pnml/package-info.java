/**
 * Reads place/transition nets in PNML, as editors save them. A label that could change the behaviour is either honoured
 * or refused, never skipped; that includes every label that is not known here. Attributes and tool data are searched
 * for the words of each known {@link org.reachline.model.language.pnml.Extension}.
 */
package org.reachline.model.language.pnml;
