/** Holds more states than fit in memory: an owner keeps its markings in files, and works on some of them at a time. */
package org.reachline.explore.disk;
