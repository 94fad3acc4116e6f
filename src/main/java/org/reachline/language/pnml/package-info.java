/**
 * Reads place/transition nets in PNML, as editors save them. A label that could change the behaviour is either honoured
 * or refused, never skipped; that includes every label that is not known here.
 */
package org.reachline.language.pnml;
