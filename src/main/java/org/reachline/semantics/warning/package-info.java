/** Explains results: warns of models that pass for the wrong reason, and says what a deadlock is waiting for. */
package org.reachline.semantics.warning;
