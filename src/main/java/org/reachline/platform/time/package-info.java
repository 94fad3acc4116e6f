/** Reads durations and time zones as users write them. */
package org.reachline.platform.time;
