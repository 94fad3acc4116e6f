/** The stored form of counted states: self-contained parts, and the manifest that makes some of them a whole graph. */
package org.reachline.states.part;
