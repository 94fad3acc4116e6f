/** A firm's model of many lines, and a night of its engineers' revisions. */
package org.reachline.tools.generate.night;
