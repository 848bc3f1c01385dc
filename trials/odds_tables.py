import sys, numpy as np
for name in sys.argv[1:]:
  c=np.load(f"recordings/{name}.npy").astype(np.int64)
  S=np.where(c>0,(1024+(c&1023))*2.0**(c>>10),0)/2**50
  rng=np.random.default_rng(0); N=S.shape[1]; T=S[:24].mean(0); D=S[24]
  out={}
  for k in [1,2,4,12,24]:
    heard=(rng.random((N,24)).argsort(1)>=k); P=S[:24].transpose(1,0,2)*heard[:,:,None]/24; H,L=P.sum(1),P.max(1); m=k/24
    B=H+m*(H-L)/(1-m) if k<24 else D
    M=np.maximum(B,D)+1e-30; r=(D-B)/M; tr=np.arange(N)<N//2; cont=M>=.2*M.max(1,keepdims=True)
    for var in ["r","r+loud","r+loud+med","nosigma"]:
      NR=8; b=np.clip(np.round(np.sign(r)*np.sqrt(abs(r))*NR),-NR,NR).astype(int)+NR
      if "loud" in var:
          ls=L/(H+1e-30)*(24-k); b=b*4+np.digitize(ls,[1.3,2,5])
      y=(T-B)/M; w=cont&tr[:,None]; nb_=200
      cnt=np.bincount(b[w],minlength=nb_)+1; mu=np.bincount(b[w],np.clip(y[w],-1,1),nb_)/cnt
      if "med" in var:
          for _ in range(8):
              sg=(np.bincount(b[w],abs(np.clip(y,-1,1)-mu[b])[w],nb_)+.1)/cnt; mu+=np.bincount(b[w],np.clip(y-mu[b],-sg[b],sg[b])[w],nb_)/cnt
      sg=(np.bincount(b[w],abs(np.clip(y,-1,1)-mu[b])[w],nb_)+.1)/cnt
      E=np.where(M>1e-29,B+M*mu[b],-1); s=M*(sg[b] if var!="nosigma" else abs(y[w]).mean())
      o=np.argsort(-E,1)[:,:6]; E6,s6=np.take_along_axis(E,o,1),np.take_along_axis(s,o,1); ok=E6>0
      z=(E6[:,:1]-E6)/np.sqrt(s6[:,:1]**2+s6**2); won=(o==0)&ok
      zb=np.minimum((np.log2(1+z)*4).astype(int),23); use=ok&(np.arange(6)>0)&tr[:,None]
      lead=np.broadcast_to(won[:,:1],won.shape)
      od=(np.bincount(zb[use],won[use],24)+2*(1+2**(np.arange(24)/4))**-3)/(np.bincount(zb[use],lead[use],24)+2)
      ch=od[zb]*ok; ch[:,0]=1
      lb=np.minimum((np.maximum(E6[:,-1],0)/E6[:,0]*8).astype(int),7); no=~won.any(1)
      n=(np.bincount(lb[tr],no[tr],8)+.01)/(np.bincount(lb[tr],won[tr,0],8)+1); tot=ch.sum(1)+n[lb]
      p=np.where(no,n[lb],(ch*won).sum(1))/tot
      out.setdefault(var,[]).append(f"{-np.log(p[~tr]).mean():.3f}/{100*(~won[~tr,0]).mean():5.2f}%")
  for v in out: print(f"{name:8}{v:12}",*out[v])
