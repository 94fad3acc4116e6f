/** States packed as bit fields of tokens and clocks, which any model allows. */
package org.reachline.encoding.field;
