/** Builds the blocks of a controller from their types, wires them, and finds what comes from and goes to its environment. */
package org.reachline.model.language.iec.network;
