/** Writes a model in the languages of other model checkers, so that they can be timed on the same plant. */
package org.reachline.tools.translate;
