/** Authenticated links between nodes. */
package org.reachline.platform.transport;
