/** Lets an expander count, but not emit, steps whose results are sure to be emitted from another state. */
package org.reachline.states.encoding.hint;
