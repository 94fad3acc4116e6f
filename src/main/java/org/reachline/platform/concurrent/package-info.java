/** What all layers share in their use of futures and threads. */
package org.reachline.platform.concurrent;
