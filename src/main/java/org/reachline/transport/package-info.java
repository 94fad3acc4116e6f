/** Authenticated links between nodes. */
package org.reachline.transport;
