/**
 * Reads a controller in IEC 61499 as one module of the model language. {@code network} builds its blocks from the {@code files},
 * {@code st} compiles their code, {@code run} splits their reactions into cases, and {@code net} makes a transition of each.
 */
package org.reachline.model.language.iec;
