/** The meaning of a model, written to be read: it replays traces and is the yardstick for every faster engine. */
package org.reachline.semantics.interpreter;
