package page

// WithoutVectorKernels runs function with the portable kernels. No other test may run meanwhile.
func WithoutVectorKernels(function func()) {
	defer func(original bool) { hasVectorKernels = original }(hasVectorKernels)
	hasVectorKernels = false
	function()
}
