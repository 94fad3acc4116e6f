/** The families of production line, and the dimensions that give each a wanted number of states. */
package org.reachline.tools.generate.family;
