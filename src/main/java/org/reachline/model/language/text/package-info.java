/** Checks the declarations of a {@code .tnces} model against the rules of the language, and flattens its hierarchy. */
package org.reachline.model.language.text;
