/** What all encodings share: the frame of a packed state, blocks of states, goals, counts and hints. */
package org.reachline.states.encoding.kernel;
