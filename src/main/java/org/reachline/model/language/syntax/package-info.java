/**
 * Turns the bytes of one {@code .tnces} file into {@link org.reachline.model.language.syntax.Statement}s. Loops and indices
 * need the constants of all files, so the parsers give {@link org.reachline.model.language.syntax.Template}s. Written out in a
 * {@link org.reachline.model.language.syntax.Scope}, those become plain declarations, whose names are not yet resolved.
 */
package org.reachline.model.language.syntax;
