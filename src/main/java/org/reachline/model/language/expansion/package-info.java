/**
 * Writes the statements of all files out as plain declarations: without units, loops, named conditions, modes or the standard
 * library. An element of an array is then an ordinary name, such as {@code oven[2]}, so nothing later knows of these forms.
 * Start at {@link org.reachline.model.language.expansion.ExpandedText}.
 */
package org.reachline.model.language.expansion;
