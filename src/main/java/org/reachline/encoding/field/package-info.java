/** States packed as bit fields of tokens, which any model allows. */
package org.reachline.encoding.field;
