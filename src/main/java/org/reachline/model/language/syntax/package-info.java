/** Turns the bytes of one {@code .tnces} file into declarations. Names are not yet resolved. */
package org.reachline.model.language.syntax;
